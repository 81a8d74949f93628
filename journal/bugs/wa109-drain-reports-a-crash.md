# WA109: `drain` reported a node that had crashed and restarted as drained

**Found by** an independent model tester, on the operator's tools. A relay crashed just before the drain, and its supervisor restarted it after 1 s.
The command printed "Drained", while the new process served viewers.

**Cause.** The fix of [WA28](wa28-unconfirmed-drain.md) took any other process for an exit, because a poll can miss a quick restart.

**Fix.** The status also names the latest process that announced its exit. The command succeeds only if that is the one that it drained, and fails on any other restart.
With coordinators of `3c65ee8`, which name no process, a restart still counts as an exit.

**Tests.** `TestDrainDoesNotTakeSilenceForAnExit` has three new cases, and failed before the fix. The mock status of the "restart" case in `TestDrainIsRepeatedUntilTheProcessExits` gained the new field.
The tester's script and its control pass.

**Cost.** A quick restart gives an error if the coordinator missed the final heartbeat.
