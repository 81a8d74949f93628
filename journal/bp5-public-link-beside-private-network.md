# BP5: a relay missed a full public link beside a private network

**Found by** a model's review of `3c65ee8`. A relay admitted 24 viewers where 10 fit, and the whole match's bitrate fell.

**Cause.** The uplink probes went to internal addresses, so they did not cross the public link.

**Fix.** The [overload controller](overload-controller.md#uplink) had already fixed it. It probes public listeners, and compares that with the viewers' own connections.

**Test.** The scenario `public_shaper`, which was not rerun for this entry, and `TestKeyframesRevealTheCapacityAndASteadyFullLinkShedsNobody` for the estimate.

**Rerun.** In `earlier/private_uplink.sh`, the first viewer got 2,503 of 2,500 kbit/s in both of two runs. The second also printed the trigger's effect:
the shaper had dropped 59 packets, and the relay was `full` with 9 of the 24 viewers.

**Cost.** Relays must reach the public listeners of coordinators and origins, or else need `--max-egress-mbps`.

A policer that viewers fill gradually remains. `TestKnownBugBP5PolicerThatFillsGraduallyAdmitsViewersThatDoNotFit` shows it in the fluid model, and is expected to fail.

## A failed attempt at the gradual policer

The relay learns a policer's rate only from a backlog against the mean bitrate, which exists only once too many viewers have been admitted. Keyframes reach the policer
earlier. So the attempt also took an estimate from a single window in which most viewers were delayed and lossy. That estimate refused viewers, shed nobody, and doubled in 20 s.

The real runs are those of [the earlier measurement](policer-detection.md#a-policer-that-viewers-fill-gradually), with seeds 1, 2 and 3, mostly two at once on three cores.

| Rule | Shed in the fluid model | Frames that early viewers missed | Frames that later viewers missed | `own_links`, seed 3 |
|---|---|---|---|---|
| Unchanged | 11 | 1,716 / 0 / 0 | 5,660 / 5,761 / 5,525 | Passes |
| One window, but still with a backlog | 11 | Not run | Not run | Not run |
| One window, without a backlog | 0 | 0 / 0 / 0 | 7,300 / 1,406 / 5,492 | Fails: 51 viewers on a relay, where 55 are expected |
| The same, if the window's rate exceeds the demand | 0 | 0 / 0 / 682 | 5,835 / 6,504 / 5,546 | Passes |

The last two rules fix the fluid model, but not the real case. The probable reason is that the model has no bucket, whereas a real one and TCP's pacing absorb the keyframes until the link is nearly full.
Both also fail `TestLossesAfterEachKeyframeSetNoLimit`, because keyframes that overflow the viewers' own queues look the same. Neither was kept.
A future fix must therefore be judged on real TCP, and not only by the expected failure.
