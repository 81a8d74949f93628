# WA176: A restore returned a `starts_at` that had been cleared

**Found by** a model, as a lead on [the fix of WA137](wa137-restore-dropped-starts-at.md). Another model reproduced it on real processes, and an independent model tester found it in a record of requests.

**Symptom.** A schedule's `starts_at` was cleared after a backup. The match started, was interrupted and resumed. A restore into the intact cluster gave it the old `starts_at`.

**Cause.** That fix recognized a rebuilt record by `RevivedEpoch`, which an encoder's return also sets.

**Fix.** A record that is rebuilt from the archive nodes says that its `starts_at` is unknown. Only such a record takes the value of a backup, and only once.
If the clearing was lost with etcd, the backup's value still returns, as every other value of a lost schedule does.

**Test.** `TestRestoreKeepsAScheduledStartThatWasCleared` fails without the fix. On real processes the field now stays empty, and a rebuilt record still gets its value. The tester's script passes.

**Cost.** Rebuilt records have a new field. One that release `3c65ee8` has rebuilt or rewritten lacks it, and gets no `starts_at`.
