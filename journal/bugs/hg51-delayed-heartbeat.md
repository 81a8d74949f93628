# A dead process's delayed heartbeat stopped a restarted node

An independent model tester found it, on origins and node identity. After a partition from one coordinator and two ordinary restarts, the only process of an origin or archive node stopped serving, as if a later one had its ID.

**Cause.** A coordinator estimates a process's start from the arrival of a heartbeat and the uptime in it. It kept the least estimate only for the last sender. TCP retransmitted a heartbeat of the first process, which then seemed to have started after the third.

**Fix.** A coordinator keeps the least estimate for each of a node's last 600 processes, and compares by that.

**Test.** `TestDelayedHeartbeatsOfAnEarlierOwnerDoNotReplaceTheRunningProcess`.

**Rerun.** The script and its control pass after the fix.

**Cost.** A coordinator holds 16 bytes for each of those processes.
