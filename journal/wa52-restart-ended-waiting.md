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

Such a match starts only after the comparison with the archive nodes. If two have been down since all coordinators restarted, its waiting
viewers must still join again.

## Why the coordinators cannot fix the rest

The two nodes that are down may hold a broadcast of this schedule that a rollback of etcd has hidden, and nothing that runs can tell. Keeping the key would then mix two
recordings, which is [LD3](ld3-restored-schedule-key.md). Waiting for the nodes would let the archive stop live video. An origin's waiting viewers are no evidence, because they can have joined after the rollback.
