# WA81: A crash hid the removal of the open segment

**Found by** a model that read the fix of [WA68](wa68-removed-open-segment.md). A node lost its open segment, wrote on in the next one, and crashed.
It then had no trace of the lost frames, so with the loss of the other copy they read as never saved.

**Cause.** Only memory knew the removed segment until the next checkpoint, and the new segment made the log look long enough.

**Fix.** The commit that finds the file absent first writes a checkpoint. The first commit after a failed one starts a checkpoint too.

**Test.** `TestCrashDoesNotHideARemovedOpenSegment` and `TestCrashDoesNotHideARemovedSegmentThatAFailedCommitHadClosed`. Both failed without the fix.

**Rerun.** A script on real processes showed the bug before the fix, and passes after it.

**Cost.** That commit waits for the checkpoint. A segment that is removed in the milliseconds between its closing and its checkpoint, just before a crash, still leaves no trace.
