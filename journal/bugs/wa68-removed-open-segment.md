# WA68: A node voted into a removed segment

**Found by** an independent model tester, on the archive. After its open segment was removed, a node counted as a complete copy and
confirmed 150 further frames that were in no file.

**Cause.** The check for absent files covered only the segments of the last checkpoint, and writes to a removed file succeed.

**Fix.** Each commit first checks the file, and starts a new segment if it is absent or too short. The periodic check covers the open segment too.

**Test.** `TestRemovedOpenSegmentIsForgottenAndGetsNoFurtherFrame`. It failed without the fix.

**Rerun.** `unlinked_open_segment_counts_as_copy.py` and its control pass: the node has all 150 frames again, and the later match replays.

**Cost.** Each commit makes one more `stat` call, at most 250 per second. Its time was not measured.
