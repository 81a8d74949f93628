# T11: a restored coordinator made retention delete a newer match first (open)

**Found by** a model that forced the cause of [T8](t8-operator-sequence-deletion.md), with real nodes in one process.

**Symptom.** A match was interrupted, a second one ended, and the coordinator started on a copy of its disk in which the first was live.
A third match exceeded `--retention-mib`, and retention deleted the second. Without the restore it deleted the first.

**Cause.** `updateRecord` ignores a manifest's end if the match was abandoned. The record stays live, so it counts toward the size but cannot be deleted.
It is then abandoned again with the current time, although it has no new frame.

**Test.** `TestKnownBugT11RestoredCoordinatorDeletesALaterMatchBeforeAnInterruptedOne` is expected to fail.
