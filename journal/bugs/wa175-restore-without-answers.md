# WA175: A restore scheduled a deleted match again while archive nodes were slow

**Found by** an independent model tester, as a lead: one restore of 5,002 records counted a deleted schedule as restored. Another model reproduced that on real processes.

**Symptom.** A schedule of the backup had been played and deleted. The archive nodes were paused for 2.6 s at the start of the restore. It succeeded, and the match was `scheduled` 8 s later.

**Cause.** The restore ignored the failures of its queries, and took the missing answers for the absence of a tombstone.

**Fix.** A restore adds no schedule after two live archive nodes have failed to answer. It answers `unavailable`, which the command retries.

**Test.** `TestRestoreOfAScheduleFailsWhileTwoLiveNodesDoNotAnswer` fails without the fix. On real processes, the same restore now succeeds, and the match stays deleted.

**Cost.** Such a restore fails if two nodes send heartbeats and answer no query during all retries. Nodes that are listed as down are still not awaited, which is [WA178](wa178-restore-while-archives-are-down.md).
