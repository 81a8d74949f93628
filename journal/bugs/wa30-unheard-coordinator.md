# WA30: The status omitted a dead coordinator

**Found by** an independent model tester, on the operator's procedures. After a restart of all other nodes, the level was `ok`.

**Cause.** Coordinators were known only by their heartbeats, which a restart forgets.

**Fix.** Each URL of `--coordinators` that has sent no heartbeat is listed as down, with the ID that etcd has for it.
Storing coordinators like origins would have left one that changed its ID down for ever.

**Test.** `TestStatusNamesACoordinatorThatWasNeverHeard` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
