# BP24: Input above the rate limits was delayed silently

**Found by** an independent model tester, on the connectors. 20 s at 300 fps took 24 s, with a reported age of 7 ms.

**Cause.** The reader tolerated an excess of 5 s beyond the burst that the limiter sends without delay.

**Fix.** It refuses the first frame that the limiter would delay, as the manual says.

**Test.** The case of 300 fps in `TestRatesAboveTheLimitsAreRefused` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** A peak may exceed the limits by one second's worth instead of six.
