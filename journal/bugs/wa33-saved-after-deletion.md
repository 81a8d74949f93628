# WA33: match.saved followed a deletion

## Finding

An independent model tester, on histories of clients' requests, found that `match.saved` arrived 1.7 s after a confirmed deletion while an
archive node was paused.

## Cause

The record was read before the query of the nodes, which waited 2 s for the paused one.

## Fix

The record is read again after the query.

## Tests

`TestRecordingThatIsDeletedDuringTheQueryOfItsNodesIsNotDescribed` fails without the fix. `saved_webhook_after_deletion.py` went from 3 to 0
of 3 matches, and its control passes.

## Cost

Each attempt takes one more read. An event that is already being sent can still overlap a deletion.

## Why the rest has no fix

A request that has left the coordinator cannot be recalled. The network or the receiver can delay it for any time, also beyond the sender's timeout. A deletion
could only come after it by waiting for the receiver's answer, and a receiver that is down would then stop all deletions. The event's `timestamp` precedes the deletion.

## Safe default

Each event has the record's `version`, and the deletion's answer has its own in a header, so a receiver can order them without a clock.
`TestEventInTransitHasALowerVersionThanTheDeletion` covers it.
