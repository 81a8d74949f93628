# LD22: After a restore, emptied nodes denied confirmed frames

**Found by** an independent model tester, on the archive. The only node with the frames of a match was down during `tuvalo restore`.
The replay succeeded with 0 of 150 frames, and `tuvalo end` made that permanent.

**Cause.** A record from a backup kept its replica set unless a node contradicted it. Without `RecoveredVersion`, an empty disk took the
match for one that began after its start, and proved the absence of its frames.

**Fix.** Every restored record with archive nodes gets a new version that counts as recovered, as an imported one does.

**Test.** `TestRestoredReplicaSetCountsAsRecovered` (now `TestRestoredRecordOfAnEarlierReleaseGetsTheLegacyLedger`). It failed without the fix.

**Rerun.** `restored_record_trusts_empty_disks.py` replays all 150 frames, also with `--one-disk` and `--control`. With two emptied disks it ends with `data_loss`, because the length is unknown.

**Cost.** After a restore, a recording that does not prove its own end is `unavailable` at its tail until all its nodes have answered or were removed.

**A version that is already taken.** A replacement after the backup can have the same version as the restored record. That loses nothing, because
the same version with other holders counts as outdated, and the import then unites both. `TestRestoredVersionThatANodeHoldsWithOtherNodesLosesNoHolder` (now `TestRestoredRecordLearnsOfAReplacementAfterItsBackup`) passed without a change.
