# BP59: a failover at the end of a still picture costs frames (open)

**Found by** an independent model tester, on the live path. `ad241fd` has it too.

**Symptom.** Viewers joined during a still picture, and their relay paused or crashed between 1.5 s before and 0.5 s after the start of motion. At 250 to 300 ms,
15 viewers missed up to 823 frames. They missed none without the still picture, or with a pause 2 s after it.

**Cause.** It is not known. A still picture gives no link rate, so the standby gets no WarmUp and Resume has no usable `link_kbps`, but that does not explain it.

**Attempt.** The Go client was changed to assume a fast link, which is the most that a measurement during the still picture could give it. These are the windows of frame loss
in three runs of the test's scenario, several at a time on four cores. None of the changes was kept.

| Client | Windows |
|---|---|
| Unchanged | 632 / 422 / 607 |
| Always sends WarmUp | 601 / 546 / 692 |
| Always claims 1.5 times the bitrate in Resume | 261 / 435 / 522 |
| Both | 87 / 522 / 261 |

**Test.** `TestKnownBugBP59FailoverAtTheEndOfAStillPictureCostsFrames` is expected to fail. Its scenario did in 13 of 13 runs.
