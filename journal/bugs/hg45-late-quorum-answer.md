# HG45: A late answer let `publish` close its epoch during an outage

**Found by** an independent model tester, on the fixes of replays and inputs. A coordinator answered late and then
crashed, and the viewers froze.

**Cause.** The answer was kept for the next keyframe, however old it became.

**Fix.** Only an answer to the current request counts. Any timeout postpones the next attempt, from 10 s up to a minute.
This replaces the polling of HG41.

**Test.** `TestEpochGateIgnoresALateAnswer`. It uses the new interface, so only the tester's script shows the earlier
fault.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** After an outage, the new color space can apply up to a minute late.
