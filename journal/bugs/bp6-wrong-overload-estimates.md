# BP6: wrong estimates shed or refused healthy viewers

**Found by** a model's review of `3c65ee8`. After 70 ms more latency between nodes, an idle relay gave 2 of 30 viewers video within 5 s.
A steady, nearly full uplink shed viewers, and the CPU model refused viewers at a p99 frame age of 70 ms.

**Cause.** The least round trip never expired, so a longer route looked like a queue. The uplink and CPU estimates acted without evidence of harm.

**Fix.** The [overload controller](../decisions/overload-controller.md) had already replaced these estimates.

**Test.** `TestBaselineAbsorbsALongerRouteButNotABriefQueue`, `TestOnlyACommonQueueThatHoldsMatchesBackCostsALayer`,
`TestKeyframesRevealTheCapacityAndASteadyFullLinkShedsNobody` and `TestNobodyIsRefusedWhileFramesWaitLessThan100Milliseconds`.

**Rerun.** In `earlier/latency_change.py`, 30 of 30 viewers had video within 5 s, in both of two runs. The second also counted the trigger's effect: 7.4 MB crossed
the proxy while it added 90 ms. The script covers only the longer route, so the uplink and CPU cases were confirmed only by their unit tests.

**Cost.** The controller's entry has its measurements.
