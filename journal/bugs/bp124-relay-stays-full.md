# BP124: a relay stayed full for minutes after slow viewers had left

**Found by** an independent model tester. 45 s after a slowdown of 2.2 s on phones' links, an idle relay refused 75 to 97 of 100 viewers.

**Cause.** One measurement of a policer lasted 20 minutes. Losses that end by themselves soon after the shedding look exactly like a policer that the shedding has relieved.

**Fix.** [Witnesses](bp123-slow-viewers-shed-fast-viewers.md) prevent the tester's case. Without them, only an experiment tells the two apart. After 10 s without losses, a relay that
fills its limit raises it by a sixteenth in each second, and drops it at twice the measured rate. The first lossy window restores the limit and sheds the surplus.
The limit is then confirmed, and lasts as before. So is one whose losses followed a growth of the load, without witnesses, because that was the same experiment.

**Wrong guess.** The first version probed every limit, and waited for a full measurement, on the assumption that earlier viewers lose nothing. A second model tester showed the regression:
the steps outran a bucket of 1 s, the load reached 1.7 times the policer's rate, and one of the first 16 viewers lost its video in 3 of 7 runs.

| Attempt | Runs in which one of those 16 lost frames |
|---|---|
| Smaller steps, and an end at the first lossy window | 1 of 2 |
| No trial after a growth if 75% of the carried load still passes | 1 of 3: the first measurement was 40 Mbit/s of 60 |
| No trial after a growth, and a first estimate of at least 85% of the carried load | 1 of 4: the next window's mean still included the retransmissions |
| Chosen: the same, and the measurement restarts when that bound applies | 0 of 8, of which one had a trial |

A first estimate that expires after 80 s would be simpler, but a later crowd would then meet a real policer all at once. The limit is not dropped at 1.25 times
the estimate, because [real estimates](../decisions/policer-detection.md#a-policer-that-viewers-fill-gradually) have been a third too low.

**Test.** `TestLimitFromABriefSlowdownOfAllViewersIsProbedAndRemoved`, `TestPolicerIsProbedOnlyOnceAndAtNoCostToEarlierViewers`, and the end of `TestSlowViewersNeverCostAFastViewerItsConnection`.
The regression has `TestPolicerThatACrowdHasFilledIsNotProbed`, `TestTrialOfAPolicerEndsAtItsFirstLossyWindow` and `TestLowFirstMeasurementOfAPolicerShedsNoViewerThatItHasCarried`.

**Cost.** A real policer that is probed is filled once more, as in BP5. Behind 60 Mbit/s, a trial admitted 10 to 18 viewers and shed them again. `--max-egress-mbps` avoids it.
The fix fails at low bitrates, where a trial still costs earlier viewers frames: [BP342](bp342-trial-at-a-low-bitrate.md).

**Without witnesses.** With only the phones, the relay still inferred a limit, and later admitted all 100 viewers. The last waited 22 s, because the steps need viewers who fill them.
