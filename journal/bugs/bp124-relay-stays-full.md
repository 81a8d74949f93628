# BP124: a relay stayed full for minutes after slow viewers had left

**Found by** an independent model tester. 45 s after a slowdown of 2.2 s on phones' links, an idle relay refused 75 to 97 of 100 viewers.

**Cause.** One measurement of a policer lasted 20 minutes. Losses that end by themselves soon after the shedding look exactly like a policer that the shedding has relieved.

**Fix.** [Witnesses](bp123-slow-viewers-shed-fast-viewers.md) prevent the tester's case. Without them, only an experiment tells the two apart. After 10 s without losses, a relay that
fills its limit raises it by a sixteenth in each second, and drops it at twice the measured rate. If the losses return at a similar rate, the limit is confirmed, and lasts as before.

A first estimate that expires after 80 s would be simpler, but a later crowd would then meet a real policer all at once. The limit is not dropped at 1.25 times
the estimate, because [real estimates](../decisions/policer-detection.md#a-policer-that-viewers-fill-gradually) have been a third too low.

**Test.** `TestLimitFromABriefSlowdownOfAllViewersIsProbedAndRemoved`, `TestPolicerIsProbedOnlyOnceAndAtNoCostToEarlierViewers`, and the end of `TestSlowViewersNeverCostAFastViewerItsConnection`.

**Cost.** A real policer under smooth traffic is filled once more, as in BP5. With 20 matches behind 100 Mbit/s and no second relay, the test admitted about 12 viewers and shed them again.
They missed 412 frames, and the earlier viewers none. With one match, the losses of keyframes kept the test from starting. `--max-egress-mbps` avoids it.

**Without witnesses.** With only the phones, the relay still inferred a limit, and later admitted all 100 viewers. The last waited 22 s, because the steps need viewers who fill them.
