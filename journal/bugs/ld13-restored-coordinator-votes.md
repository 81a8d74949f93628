# LD13: A coordinator on an old disk voted while a second one was down

**Found by** reading [the design of the rejoin](../decisions/coordinator-rejoin.md). A write is on coordinators A and B while C lags. A returns
on an older disk, and B is down. After 3 s, A and C formed a quorum without the write.

**Cause.** A restored disk was taken for a restart.

**Fix.** Two coordinators now wait for the third if either disk is known to be restored. A restore of files changes the ctime of
the lock file, which each member records. A restore of any kind shows if the log is shorter than the peer has last seen it, which each
member records once a second.

**What remains, and why no fix exists.** Take a block-level snapshot of A after C has last heard it, and restore it while B is down. A and C
then have exactly the bytes and the answers that they would have if A and B had lost power at the moment of the snapshot. In that case they
must form a quorum, because two of three coordinators are promised to work. No rule can wait in one case and proceed in the other.
Recordings are rebuilt from the archive nodes afterwards, so the loss is limited to what only etcd holds, such as schedules.

**Tests.** `TestRestoredDiskWaitsForTheThirdCoordinator` failed before the fix. `TestChooseStartAction` has the cases for a peer's record.

**Cost.** After a directory was copied or given another owner, two coordinators without a leader wait for the third, which may be empty.
Each coordinator asks its peers once a second, and syncs a small file if their logs have grown.

**Safe default.** Archive nodes now hold [whole records, schedules included](../decisions/match-record.md), so the changes that such a rollback loses return with the next comparison.
`TestChangesOfSchedulesSurviveARollbackOfEtcd` covers it. Undelivered webhooks, and the records of a cluster without archive nodes, are still only in etcd.
