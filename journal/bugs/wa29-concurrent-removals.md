# WA29: Concurrent removals left two archive nodes

**Found by** an independent model tester, on the operator's procedures. No match could start afterwards, and the status said `ok`.

**Cause.** The count of the remaining nodes was not part of the write's transaction. Decommissioning had the same mistake. The
health assessment had no finding for one or two archive nodes.

**Fix.** Both requests read all node records from the quorum, and commit only if none has changed. The status says that no match can start.

**Tests.** `TestConcurrentRequestsLeaveThreeArchiveNodes` and the case "two archive nodes" of `TestAssessCluster` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** One more read per request.
