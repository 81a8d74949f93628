# WA69: A second restart hid a rollback

**Found by** an independent model tester, on the archive. Two nodes started on snapshots while the coordinator was down, stored
frames, and restarted. A replay then succeeded with 90 of 300 confirmed frames.

**Cause.** The new segment made the log longer than the one that the node had reported, before it could compare the two.

**Fix.** A start stores the end of the log in the index, and later starts keep that value until the comparison is done.

**Test.** `TestRollbackIsDetectedAfterFurtherWritesAndRestarts`. It failed without the fix.

**Rerun.** `second_restart_hides_rollback.py` and its control give `data_loss`, as they should.

**Cost.** Each start syncs the index once more.
