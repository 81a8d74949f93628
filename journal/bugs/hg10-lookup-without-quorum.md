# HG10: viewers got no End from an isolated coordinator

## Finding

An independent model tester, on histories of clients' requests, found that viewers had no End 25 s after their match was ended, while their
relay asked a coordinator without a quorum.

## Cause

That coordinator answered from its cache, and the relay always asked it first.

## Fix

Such an answer is marked. The node then asks all reachable coordinators, and uses it only if none has a better one.

## Tests

`TestLookupPrefersACoordinatorWithAQuorum` fails without the fix. `isolated_coordinator_strands_viewers.py` and its control pass.

## Cost

Without a quorum, a lookup takes a second round of requests, which is limited to 1 s.
