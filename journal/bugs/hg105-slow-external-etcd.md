# HG105: A slow external etcd with several endpoints gave no quorum

**Found by** an independent model tester, on the operator's tools. When every endpoint answered after 1.1 s, none of 55 schedules succeeded. With one endpoint, all did.

**Cause.** The fix of HG58 gave the current endpoint 1 s and the others 3 s, so an equally slow one always won. Each move reloads the records, which took longer than a session lasted.

**Fix.** The current endpoint's last probe gets 0.5 s more than the other endpoint took.

**Test.** `TestSessionLeavesOnlyAnEndpointThatIsSlowerThanAnother` failed before the fix.

**Rerun.** With the tester's script and a real etcd, 10 of 10 schedules succeeded.

**Cost.** If the paused member was etcd's leader, the move can take longer by the time of the election, at most 3 s.
