# WA96: A still picture before bursts stretched a recording

**Found by** an independent model tester, on the fix of WA80, which caused it. After 7 s at 1 frame/s, motion that was stamped in
bursts of six frames made 27 s last 121 s. Files with frames 1 ms apart were lengthened too.

**Cause.** The still picture counted as the input's frame rate, so each repeat got 1 s.

**Fix.** Only repeats that arrive slowly get a slow interval. The estimate for other repeats is also limited to 1.5 times the median
of the last five intervals. Without that, bursts of 30 frames still gained 10 s.

**Test.** `TestBurstsAfterAStillPictureAreNotStretched` failed in 15 of its 18 cases before the fix. It replaces a test whose input began with motion.

**Rerun.** The tester's scripts pass on real processes, with bursts of six frames and of two, and with the files.

**Cost.** [WA80](wa80-stopped-clock-at-low-frame-rate.md) is open again for files.

**What remains of WA96.** An independent model tester sent 60 frames per timestamp after a still start, and 20 s lasted 30 s. The first bursts probably get 0.1 s per frame,
and that lead is never repaid. `TestKnownBugWA96LongBurstsAfterAStillStartAreStretched` is expected to fail.
