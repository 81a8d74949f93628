# WA32: a restore repeated webhooks

## Finding

An independent model tester, on the connectors, found that a restored schedule that had been played sent its three events again, with new
IDs.

## Cause

The import's correction of a record derived events like any change. So did the end or interruption of a restored live record.

## Fix

A correction causes no event, unless it is the End of an interrupted match. A restored record causes none until an encoder or a request
shows that the match is unfinished.

## Tests

`TestScheduleThatTurnsOutToBePlayedCausesNoEvents` and `TestRestoredRecordCausesEventsOnlyOnceItHasAnEncoder` fail without the fix.
`restore_repeats_webhooks.py` and its control pass.

## Cost

A restored live match whose encoder failed during the coordinators' outage sends no `match.interrupted`.
