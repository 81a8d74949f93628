# WA258: A restore of video sent an unmarked interruption for an ended match

**Found by** an independent model tester. After `match.ended`, the backend got `match.interrupted` without `restored`.

**Cause.** Only `tuvalo restore` marked a record, and the coordinators had already rebuilt this one from the restored disks.

**Fix.** An interruption is marked if the epoch has a lost tail, because its End may have been in it.

**Failed attempt.** Comparing the nodes' disks with those of the last ledger marked nothing, because the coordinators open a ledger on the new disks long before the abandon timeout.

**Test.** `TestInterruptionIsMarkedAsRestoredIfTheEndOfItsEpochIsLost` failed without the fix. In the tester's script, the event now has `restored`.

**Cost.** The loss of two disks of a live match marks its interruption too. A backend ignores that only after an end.
