# BP58: departed viewers keep the bitrate from falling (open)

**Found by** an independent model tester, on the live path. It is a regression of `e46a8e3`, which narrowed BP8.

**Symptom.** The 8 viewers of a relay left while it could not reach the standby origin, and that origin later took over. The 4 remaining viewers all struggled,
but the bitrate did not fall in 660 s. Before that commit it fell within 40 s.

**Cause.** By the code, a relay reports a count of 0 only while it lingers, and `SizeEstimator` keeps a silent relay's last count until other viewers replace it. No fix was attempted.

**Test.** `TestKnownBugBP58DepartedViewersKeepTheBitrateFromFalling` is expected to fail. It gives the estimator the standby's reports, so it would not notice a fix in the relay.

The change stays, because the bug that it fixed broke a promise of the brief: a minority lowered the bitrate after any partition of ten minutes.
