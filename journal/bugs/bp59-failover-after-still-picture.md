# BP59: a failover at the end of a still picture costs frames (narrowed)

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

## The cause

A still picture does give a link rate. The relay reported at most four times the stream's measured rate, which was a quarter of the bitrate. The client and the next relay
took that for a slow link. The attempts above changed only the case without a rate. The simulation never showed this, because its relay reported no rate.

A relay's first report of a fast link must now exceed the configured bitrate. Without one, a viewer beyond 150 ms [measures its link](bp78-failover-beyond-300-ms.md#up-to-400-ms) and claims
a fast one, and the next relay believes that up to 1.5 times the configured bitrate. These are the frames that 24 viewers in each range missed in
`experiments/distant-failovers/still_picture.yaml`, in one run each.

| Version | 20 to 100 ms | 120 to 220 ms | 250 to 300 ms |
|---|---|---|---|
| Before | 85 | 490 | 900 |
| All changes but that of the report | 81 | 203 | 656 |
| All but the next relay's limit | 0 | 0 | 60 |
| All | 0 | 0 | 0 |
| All, with the pause 0.7 s later | 0 | 0 | 0 |

Without the report, one slow viewer in the scheduler's tests got a frame at 2,001 ms. It had kept the long acknowledgement interval of the still picture. A link that lags
below the configured bitrate now gets the short one. A longer period of margins after the still picture did not help.

**What remains.** The relay holds the first large keyframe until it has measured the link. If it fails meanwhile, the viewer is already 0.5 s behind. In an earlier run, that
cost 2 of 32 viewers beyond 200 ms a GOP. `TestKnownBugBP59FailoverAtTheEndOfAStillPictureCostsFrames` may still show it.
