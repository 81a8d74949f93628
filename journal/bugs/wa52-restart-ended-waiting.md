# WA52: a restart ended the wait for a scheduled match

## Finding

An independent model tester, on the operator's procedures, found that a scheduled match that started within 0.5 s of its only coordinator's
restart got a new key, so its waiting viewers saw an end.

## Cause

Archive nodes that had not been heard yet counted like nodes that are down.

## Fix

A doubted schedule gets a new key only once the coordinator has had time to hear every node, and two uncompared ones are down. Until then
the answer is `unavailable`.

## Tests

`TestScheduleKeepsItsKeyWhileARestartedCoordinatorWaitsForArchiveNodes` fails without the fix. `restart_ends_waiting_viewers.py` went from
11 to 0 of 60 matches, and its control passes.

## Cost

Such a match starts only after the comparison with the live archive nodes.

## While two archive nodes stay down

Those nodes may hold a broadcast of the schedule that a rollback of etcd has hidden, so the match needs a new key, which ended the wait. Waiting viewers now
[follow the match to its new key](ld3-restored-schedule-key.md#after-a-rollback-of-etcd). `TestScheduleKeepsItsViewersWhileTwoArchiveNodesStayDown` was the expected failure, and fails without the fix.
On real processes, four waiting viewers got an end and no frame before, and 120 of 120 frames after.
