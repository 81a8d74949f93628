# WA362: An epoch started before the last picture of the previous one

**Found by** an independent model tester. An input with B-frames ended with a still picture of 6.5 s, and its origin restarted. The next encoder's first 5.5 s were not shown.

**Cause.** Only the origin knew presentation times. The archive's summaries have decode times.

**Fix.** For an epoch with B-frames, the fence also reads the samples of its last 7,040 frames, which coordinators may now do.

**Test.** `TestFenceReturnsThePresentationTimeOfAPictureAfterAPause` failed before the fix.

**Cost.** One more request to an archive node when such a match continues.

**Rejected.** Later decode times for an input's last pictures do not help if a B-frame before the pause refers to one after it, nor for other publishers.

**What remains.** If that read fails, as with an archive node of release 1.0.0, the grant uses the decode time and logs a warning (`TestKnownBugWA362FenceWithoutSamplesMissesThePresentationTime`). A presentation time in the summary would need no read, but changes what the nodes store and compare.
