# Compaction used up the reserve of a full disk

An independent model tester found it, on the archive. With `--reserve-mib 100`, one deletion made all further ones fail.

**Cause.** Compaction began a copy that did not fit, and stopped only at the threshold that also refuses deletions.

**Fix.** It starts only if the copy fits, if necessary without the ballast, and it stops above that threshold.

**Test.** `TestCompactionThatDoesNotFitLeavesRoomForDeletions`.

**Rerun.** The script no longer fits its matches beside the ballast file. A copy that prevents the ballast showed the bug before the fix, and it and its control pass after it.

**Cost.** With a reserve below the size of a segment, space may return only after several deletions.
