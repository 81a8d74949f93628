# LD12: --force-new-cluster applied more than once

**Found by** an independent model tester, on the operator's procedures. A partitioned survivor formed a second quorum, and the
majority's confirmed schedules disappeared.

**Cause.** The flag was read at every start of etcd, also within one process. A flag left in a unit file did the same at a restart.

**Fix.** The first start of etcd consumes the flag, and the data directory records that. A later process obeys a leftover flag only if
both peers answer that they cannot vote. A start without the flag clears the record.

**Test.** `TestLeftoverForceNewClusterFormsNoSecondQuorum` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** A second recovery with a flag that was never removed waits until the two empty coordinators run.
