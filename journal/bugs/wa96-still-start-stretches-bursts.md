# WA96: A still picture before bursts stretched a recording

**Found by** an independent model tester, on the fix of WA80, which caused it. After 7 s at 1 frame/s, motion that was stamped in
bursts of six frames made 27 s last 121 s. Files with frames 1 ms apart were lengthened too.

**Cause.** The still picture counted as the input's frame rate, so each repeat got 1 s.

**Fix.** Only repeats that arrive slowly get a slow interval. The estimate for other repeats is also limited to 1.5 times the median
of the last five intervals. Without that, bursts of 30 frames still gained 10 s.

**Test.** `TestBurstsAfterAStillPictureAreNotStretched` failed in 15 of its 18 cases before the fix. It replaces a test whose input began with motion.

**Rerun.** The tester's scripts pass on real processes, with bursts of six frames and of two, and with the files.

**Cost.** [WA80](wa80-stopped-clock-at-low-frame-rate.md) is open again for files.

## Long bursts

**Found by** an independent model tester. With 60 frames per timestamp after a still start, 20 s from a pipe lasted 30 s.

**Cause.** Until three bursts had been measured, each exceeded what the slow rate allowed. It counted as a stopped clock, at 0.1 s per frame.

**Fix.** Repeats are a burst as long as they are no more than the previous burst had. In a slow input that arrives in real time, repeats that arrive at once always are.

**Test.** `TestLongBurstsOfALiveInputAreNotStretched` and `TestLaterBurstsOfAFileAreNotStretched` (now `TestBurstsOfAFileAreNotStretched`) failed before the fix.
[WA98](wa98-stopped-clock-with-bursts.md) has a comparison on generated inputs.

**Rerun.** On real processes the 20 s are recorded as 20.8 s, instead of 31.1 s.

**Still open.** The first burst of a file is stretched, and so is that of a pipe whose rate is still unknown. A shorter spacing would make
[WA80](wa80-stopped-clock-at-low-frame-rate.md) worse, which has the same frames up to that point. `TestKnownBugWA96FirstBurstOfAFileIsStretched` (now `TestBurstsOfAFileAreNotStretched`) was expected to fail.

## Outcome

The [timeline rule](../decisions/timeline-rule.md) spreads the first burst of a file until the next timestamp too. `TestBurstsOfAFileAreNotStretched` replaces the expected failure.
