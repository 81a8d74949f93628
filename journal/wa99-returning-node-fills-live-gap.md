# WA99 (open): A returning node can fill a listed gap of a live epoch

**Found by** an independent model tester, on the core, by reading. One node has unconfirmed frames of a gap, and is away until the publisher's buffer has
passed that gap. A relay then lists the later segments. When the node returns, its frames are inserted before them.

**Cause.** Only a closed epoch has seals that name its gaps.

**Why it is not fixed.** A gap's seal also seals its epoch, in this release and in `3c65ee8`, so it would stop the encoder. Listing past a gap only while all three
nodes answer would let any single crash stop the playlist of a match that has ever had a gap. A fix needs a new kind of record that names and fences a gap
of an open epoch, and was not attempted.

**Test.** `TestKnownBugWA99ReturningNodeFillsAListedGapOfALiveEpoch` is expected to fail.
