# WA178: A restore schedules a deleted match again while archive nodes are down

**Found by** an independent model tester, as the remainder of [WA175](wa175-restore-without-answers.md).

**Symptom.** A schedule of the backup had been played and deleted, and etcd was lost. The archive nodes were paused for 5 s during the restore. The match stayed `scheduled` after they had resumed. No video returns.

**Cause.** Nodes that are listed as down are not asked. The restored schedule gets a new key, which their tombstones do not cover.

**Fix.** Refusing the restore would keep upcoming matches from being scheduled during an archive outage. A restored schedule now keeps its key, which is safe because every
broadcast gets a new one. When a node returns, the comparison asks it for the broadcasts of every schedule, deleted ones included. See [the match record](../decisions/match-record.md).

**Test.** `TestLateTombstoneOfABroadcastDeletesItsRestoredSchedule`.
