# `drain` took missed heartbeats for an exit

An independent model tester found it, on the fix of [an earlier bug](wa28-unconfirmed-drain.md). The command printed "Drained" for a relay that was cut off from the coordinators and still served a viewer.

**Cause.** The status did not tell a node's final heartbeat from a timeout.

**Fix.** A node that is down without a final heartbeat has `silent` in the status. The command keeps waiting for such a node, and for one that the status no longer lists, and then says that its exit is unconfirmed.

**Test.** `TestDrainDoesNotTakeSilenceForAnExit` and `TestOnlyANodeWithoutAFinalHeartbeatIsSilent`.

**Rerun.** The script and its control pass after the fix.

**Cost.** The command fails for a node that is killed during its drain. After a requested drain, an unreachable coordinator delays the exit by up to 2 s instead of 0.3 s.
