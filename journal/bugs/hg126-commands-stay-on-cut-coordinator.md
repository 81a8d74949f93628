# HG126: `tuvalo decommission` and `tuvalo drain` stayed with a coordinator that was cut off

**Found by** an independent model tester, on the operator's tools.

**Symptom.** The coordinator that the command polled was cut from the other nodes. `decommission` waited for as long as the partition lasted, although the
copy had ended. `drain` failed after its timeout, although the node had exited.

**Cause.** Such a coordinator still answers `/v1/status`, so the client kept it. `drain` looked for another one only before its request.

**Fix.** While its coordinator fails or has no quorum, `decommission` asks each of the others. `drain` does so while its coordinator does not hear the node,
and accepts one that hears the node or has seen the exit of the same process.

**Tests.** `TestDecommissionLeavesACoordinatorWithoutAQuorum` and `TestDrainLeavesACoordinatorThatNoLongerHearsTheNode` failed before the fix. The tester's script now ends 5 s after the cut.
