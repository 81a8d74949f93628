# BP59: a failover at the end of a still picture costs frames (open)

**Found by** an independent model tester, on the live path. `ad241fd` has it too.

**Symptom.** Viewers joined during a still picture, and their relay paused or crashed between 1.5 s before and 0.5 s after the start of motion. At 250 to 300 ms,
15 viewers missed up to 823 frames. They missed none without the still picture, or with a pause 2 s after it.

**Cause.** It was read, not proved. A still picture gives no link rate, so the standby gets no WarmUp and Resume has no usable `link_kbps`. No fix was attempted.

**Test.** `TestKnownBugBP59FailoverAtTheEndOfAStillPictureCostsFrames` is expected to fail. Its scenario did in 13 of 13 runs.
