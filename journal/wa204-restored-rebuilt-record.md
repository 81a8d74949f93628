# WA204 (open): After a second loss of etcd, an older backup cannot add `starts_at`

**Found by** a model, by reading the fix of [WA179](wa179-newer-backup-blocks-starts-at.md). It has not been shown on separate processes.

**Symptom.** A record is rebuilt from the archive nodes and backed up, and etcd is lost again. After that backup is restored, an older one does not add its `starts_at`.

**Cause.** A backup does not store `IsStartsAtUnknown`, so a record that is inserted from it lacks the flag.

**Why it is open.** No fix has been tried. Setting the flag on every restored record without `starts_at` would let an older backup return a cleared value, as in [WA176](wa176-restore-of-a-cleared-start.md).

**Test.** `TestKnownBugWA204RestoredCopyOfARebuiltRecordIgnoresStartsAt` is an expected failure.
