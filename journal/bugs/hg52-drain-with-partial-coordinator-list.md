# HG52: `drain` timed out for a node that lists only some coordinators

**Found by** an independent model tester, on the operator's tools. The node exited cleanly, but the command failed.
Requiring a final heartbeat for a drain caused it.

**Cause.** The command asked one coordinator, which may never receive that node's heartbeats.

**Fix.** If its first coordinator does not hear the node, the command waits at one that does.

**Test.** `TestDrainAsksACoordinatorThatHearsTheNode` failed before the fix.

**Rerun.** The tester's script passes. Its control failed in its one run for another reason: a coordinator's process still ran
one second after `drain` had reported it. A node sends its final heartbeat before its process ends.

**Cost.** Such a drain first asks up to every coordinator for its status.
