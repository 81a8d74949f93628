# WA60: One isolated coordinator postponed a change of color space

**Found by** an independent model tester, on the fixes of the commands. A third of the publishers kept the old color
space although two coordinators had a quorum.

**Cause.** The fix of HG21 reported the lack of a quorum in a successful answer, so the client asked no other
coordinator.

**Fix.** The request fails with `unavailable` instead.

**Test.** `TestEpochGateLeavesACoordinatorWithoutAQuorum` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
