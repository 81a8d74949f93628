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

`TestScheduleThatTurnsOutToBePlayedCausesNoEvents` and `TestRestoredRecordCausesOnlyAMarkedInterruptionUntilItHasAnEncoder` fail without the fix.
`restore_repeats_webhooks.py` and its control pass.

## Cost

A restored live match whose encoder failed during the coordinators' outage sent no `match.interrupted`. It now does if its archive nodes prove that they hold frames
of its epoch, and neither an End nor an interruption. `TestRestoredMatchIsInterruptedWithAnEventIfItsNodesHoldNoEnd` fails without that.

## Why the rest has no fix

Without archive nodes, or while they are down, the backup's live record is all that the cluster has. The match may have ended after the backup, with
`match.ended` delivered, or its encoder may have failed in the outage. The first case forbids the event, and the second requires it.

## Safe default

The receiver knows which case holds, because it has or has not seen the end. The event is therefore sent in both, with `"restored": true`. Silence
left a backend waiting for a match that it believed live.
