# LD301: a rollback of etcd during an outage deleted a played match

**Found by** an independent model tester.

**Symptom.** The coordinators returned on disks on which a moved, kept match was scheduled, while the bucket was down. Its ID became `deleted` for good, and the recording got an alias.

**Cause.** The import skipped the broadcast without an answer of the bucket, and then took the tombstone of the schedule for a cancellation. The fix of [LD102](ld102-stale-node-hides-moved-match.md) had left that case out.

**Fix.** A broadcast's tombstone makes the schedule an unconfirmed started match. No schedule is cancelled before the bucket has said that it has no broadcast of it.

**Test.** `TestRolledBackScheduleOfAMovedMatchIsNotCancelled`.

**Cost.** A cancellation that etcd has lost is imported only after the outage.
