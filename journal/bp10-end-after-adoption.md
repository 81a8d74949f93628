# BP10: a match that ended just after an adoption saved nothing

**Found.** By an independent model tester, on the archive. The publisher still held every frame.

**Cause.** The origin looked the match up every 2 s, and passed an End on at once while it knew of no archive nodes.

**Fix.** It now looks the match up first. If there are nodes, the End waits for the backfill. An adoption that commits between
this lookup and the End counts as later than the End, and the publisher is told that nothing was saved.

**Test.** `TestMatchThatEndsRightAfterAdoptingArchiveNodesIsSaved` failed before the fix.

**Rerun.** In `storage/end_after_adoption_saves_nothing.py` and its control, all four publishers exited with 0.

**Cost.** One lookup for each End without archive nodes.
