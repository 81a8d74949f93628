# WA137: a restore did not return `starts_at` of a match that had started

**Found by** an independent model tester, on the operator's procedures.

**Symptom.** After the loss of all coordinators' disks and a restore, such a match had no `starts_at`, although the backup had it.

**Cause.** Archive nodes do not store that field. The rebuild came first, and the restore used a backup's record only if etcd lacked it.

**Fix.** The restore adds `starts_at` to an imported record that has none.

**Test.** `TestRestoreAddsTheScheduledStartToARebuiltRecord` fails without the fix, and `restore_drops_starts_at.py` passes.

**Cost.** None.
