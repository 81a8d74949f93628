# WA8: an isolated coordinator answered unknown_match

## Finding

An independent model tester, on histories of clients' requests, found that a coordinator without a quorum said that a live match had not
started.

## Cause

It refused requests on the word of its cache.

## Fix

It was already fixed: only [a current record](../decisions/stale-records.md) gives a final refusal.

## Tests

`TestCoordinatorWithoutAQuorumDoesNotSayThatAMatchHasNotStarted` covers it. In `live_match_unknown_at_isolated_coordinator.py` the answer is
`unavailable`, and 0 of 18 viewers fail. Its control passes.

## Cost

None.
