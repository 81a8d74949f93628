# HG41: A postponed change of color space held every keyframe

**Found by** an independent model tester, on the fixes of the commands. With paused coordinators, each keyframe waited 1
s, and a stream with shorter GOPs never caught up.

**Cause.** The fix of HG21 waited for the coordinators and for saving at every keyframe.

**Fix.** After one timeout, the quorum is only polled, and the wait for saving backs off from 10 s.

**Test.** `TestEpochGateHoldsFewKeyframes` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** The first keyframe can still wait 1 s.
