# BP38: A match without a frame counted as one more parent

**Found by** a model that read the code.

**Cause.** A relay takes its own downlink for congested only if the lagging matches have several parents, or if it has just one.
A match has an empty parent until its first frame, and that counted as a parent. One slow parent and one connecting match
could therefore make a relay refuse new matches. Conversely, one new match hid the congestion of a relay with a single parent.

**Fix.** Only known parents are counted.

**Test.** `TestMatchWithoutAFrameCountsAsNoParent` failed in both directions before the fix. The bug was not reproduced on real processes.

**Cost.** None.
