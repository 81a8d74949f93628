# WA204: After a second loss of etcd, an older backup cannot add `starts_at`

**Found by** a model, by reading the fix of [WA179](wa179-newer-backup-blocks-starts-at.md). It has not been shown on separate processes.

**Symptom.** A record is rebuilt from the archive nodes and backed up, and etcd is lost again. After that backup is restored, an older one does not add its `starts_at`.

**Cause.** A backup does not store `IsStartsAtUnknown`, so a record that is inserted from it lacks the flag.

**Fix.** Archive nodes store the [whole record](../decisions/match-record.md), so a rebuild has `starts_at`. For older data, `starts_at_unknown` is part of the record, and so of backups.
A backup of an earlier release cannot say whether an empty value was cleared. It counts as cleared, or an older backup would return it, as in [WA176](wa176-restore-of-a-cleared-start.md).
The [fault model](../../docs/guarantees.md#fault-model) states that.

**Tests.** `TestRebuildRecoversWholeRecordsAndSchedules` and `TestBackupOfARebuiltRecordStillLacksItsScheduledStart`.
