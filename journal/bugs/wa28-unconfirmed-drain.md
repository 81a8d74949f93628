# WA28: `drain` reported a running node as drained

**Found by** an independent model tester, on the operator's procedures, by restarting the coordinator that took the request.

**Cause.** The coordinator holds the request in memory. The command took 3.5 s without a sign of the drain for a quick restart
of the node, and the node's absence from a new coordinator's status for its exit.

**Fix.** The status names each node's process, and says whether the coordinator has had time to hear every node. The command
repeats its request until it sees the node down or another process.

**Test.** `TestDrainIsRepeatedUntilTheProcessExits` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** The status has two more fields, `process` and `incomplete`.
