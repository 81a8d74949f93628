# Restoring video made an interrupted recording fail

An independent model tester found it, on the operator's procedures. All three backups had every frame of a match that was interrupted earlier, but its replay ended with `data_loss`.

**Cause.** A backup has no index, and a rebuilt index counted as an empty disk.

**Fix.** A node with a rebuilt index counts as restarted for a match if its segments have the end time of the coordinators' record, and the last frame at that time.

**Test.** `TestSegmentsAloneProveTheEndOfAMatchThatHasNotContinued`.

**Rerun.** The script and its control pass.

**Cost.** A rebuild did not notice that a whole segment file was absent. [WA70](wa70-rebuilt-index-hides-absent-segment.md) fixed that.
