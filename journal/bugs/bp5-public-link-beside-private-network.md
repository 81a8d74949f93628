# BP5: a relay missed a full public link beside a private network

**Found by** a model's review of `3c65ee8`. A relay admitted 24 viewers where 10 fit, and the whole match's bitrate fell.

**Cause.** The uplink probes went to internal addresses, so they did not cross the public link.

**Fix.** The [overload controller](../decisions/overload-controller.md#uplink) had already fixed it. It probes public listeners, and compares that with the viewers' own connections.

**Test.** The scenario `public_shaper`, which was not rerun for this entry, and `TestKeyframesRevealTheCapacityAndASteadyFullLinkShedsNobody` for the estimate.

**Rerun.** In `earlier/private_uplink.sh`, the first viewer got 2,503 of 2,500 kbit/s in both of two runs. The second also printed the trigger's effect:
the shaper had dropped 59 packets, and the relay was `full` with 9 of the 24 viewers.

**Cost.** Relays must reach the public listeners of coordinators and origins, or else need `--max-egress-mbps`.

A policer that viewers fill gradually remained, and is [partly fixed](#refusing-on-unqueued-losses).

## A failed attempt at the gradual policer

The relay learns a policer's rate only from a backlog against the mean bitrate, which exists only once too many viewers have been admitted. Keyframes reach the policer
earlier. So the attempt also took an estimate from a single window in which most viewers were delayed and lossy. That estimate refused viewers, shed nobody, and doubled in 20 s.

The real runs are those of [the earlier measurement](../decisions/policer-detection.md#a-policer-that-viewers-fill-gradually), with seeds 1, 2 and 3, mostly two at once on three cores.

| Rule | Shed in the fluid model | Frames that early viewers missed | Frames that later viewers missed | `own_links`, seed 3 |
|---|---|---|---|---|
| Unchanged | 11 | 1,716 / 0 / 0 | 5,660 / 5,761 / 5,525 | Passes |
| One window, but still with a backlog | 11 | Not run | Not run | Not run |
| One window, without a backlog | 0 | 0 / 0 / 0 | 7,300 / 1,406 / 5,492 | Fails: 51 viewers on a relay, where 55 are expected |
| The same, if the window's rate exceeds the demand | 0 | 0 / 0 / 682 | 5,835 / 6,504 / 5,546 | Passes |

The last two rules fix the fluid model, but not the real case. The probable reason is that the model has no bucket, whereas a real one and TCP's pacing absorb the keyframes until the link is nearly full.
Both also fail `TestLossesAfterEachKeyframeSetNoLimit`, because keyframes that overflow the viewers' own queues look the same. Neither was kept.
A future fix must therefore be judged on real TCP, and not only by the expected failure.

## Refusing on unqueued losses

The failed attempt could not tell keyframes that overflow the viewers' own queues from a policer. [An earlier rule](../decisions/policer-detection.md#options) could, by counting only losses within
10 ms of the least round trip, but it missed policers on a busy host. Missing one is harmless for a rule that only refuses, so both now exist: the strict one stops
admission at the present demand, and the loose one measures the rate and sheds.

Each cell is one run with kernel links, a policer of 100 Mbit/s, 20 early viewers and 60 later ones. 33 fit with headroom. There is no second relay.

| Rule | One match, bucket of 1 MB | One match, 200 kB | 20 matches, 1 MB | `own_links` |
|---|---|---|---|---|
| Unchanged | 46 admitted, 15 shed, 6,047 frames missed | Not run | Not run | Not run |
| Two windows of unqueued losses set a limit | 29 admitted, none missed | 24 admitted, none missed | 43 admitted, 12 shed, 5,996 missed | Fails: 52 viewers on a relay, where 55 are expected |
| Chosen: a lasting limit only if they recur | 33 admitted, none missed | 28 admitted, none missed | Not run | Passes |

The wrong guess was that 10 ms always separates the cases. One keyframe overflowed 30 short queues, which had drained before the next reading of any socket. Later keyframes
showed their queue. So the first suspicion lasts only until the next keyframe, and only one that recurs sets a lasting limit.

**Smooth traffic remains.** With 20 matches, no packet was lost until the 41st viewer, on a link that carries 38. Until its bucket is empty, a policer
and an unlimited link give the same history, so no rule can refuse those viewers. The expected failure now shows this case, and
`TestKeyframesStopAdmissionBeforeAPolicerIsFull` the other.

## A crowd on an unmeasured link

The same links, but the 60 viewers join within 2 s. Cells are the frames missed in one run.

| | Shaper, 20 matches | Policer, one match | Policer, 20 matches |
|---|---|---|---|
| As above | 764 | 6,095 | Not run |
| With the first two changes below | 0 | 0 | 0 |

- **A policer hit only half of the viewers,** probably those whose frames were written last. The majority rule waited 2.4 s for the next keyframe, and the relay had 80 viewers by then. A third with unqueued
  losses now suffices, if those are at least eight viewers. The surplus was then disconnected within about a second of its admission.
- **One measurement read 69 Mbit/s behind the shaper of 100,** on a busy machine, and shed 14 viewers. A link can idle during a stall of the relay without any probe showing it, so a stall now restarts
  the measurement. A unit test reproduces that error, but the run does not prove that it was the cause.
- **The shaper's crowd stayed at a utilization of 1.17,** where an error of 3% sheds a sixth. Viewers of the last 1.5 s are now refused from 1.1.
