# LD102: a node that had missed a move hid the recording

**Found by** an independent model tester.

**Symptom.** That node returned alone, and the match was `unavailable`. Once its peers returned with empty disks, the replay lacked 121 of 180 frames for good.

**Cause.** As in [LD100](ld100-restore-hides-moved-match.md): no node had a tombstone, so the record was rebuilt from the old copy.

**Fix.** The import asks the bucket, and deletes the old copy. During an outage the rebuilt record stays unconfirmed, unless two nodes have copies and etcd has not released the ID. A rolled-back live record with tombstones becomes unconfirmed too; it used to count as live.

**Failed attempt.** The first version deleted the copies whenever the bucket had a record. A move that had stopped before its entry in `ends/` would then never have got one. Such a record now returns to etcd for the mover.

**Tests.** `TestUnfinishedMoveReturnsToEtcdBeforeItsLastCopyIsDeleted`, `TestNodeThatMissedAMoveHidesNoRecording`, `TestRolledBackLiveRecordIsUnavailableDuringAnOutage` and `TestOutageDelaysNoImportOfALiveMatch`.

**Still open, as WA303.** If etcd is lost, two nodes return with disks from before the move, and the bucket is down, the record is rebuilt from them. It stays until the match moves again or retention checks it. The bucket keeps the frames. Nothing tells those copies from a live match, which must not wait for the bucket. Asking again after the outage was not tried.
