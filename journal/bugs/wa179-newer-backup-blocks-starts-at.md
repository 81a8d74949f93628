# WA179: A backup from after a rebuild made `starts_at` unrestorable

**Found by** an independent model tester, as a regression of [the fix of WA176](wa176-restore-of-a-cleared-start.md).

**Symptom.** After the restore of a backup of rebuilt records, an earlier backup no longer returned `starts_at`.

**Cause.** A backup does not say that a value is unknown, so the restore took it as cleared.

**Fix.** An empty `starts_at` counts as cleared only in the backup of a match that was still scheduled.

**Test.** `TestRestoreAddsTheScheduledStartToARebuiltRecord` fails without the fix.

**Cost.** A rebuilt record can get a cleared value from an earlier backup, although a backup of the started match was restored first.
