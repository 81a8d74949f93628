# BP362: with a full etcd, uploads were repeated and moved matches could not be deleted

**Found by** an independent model tester.

**Symptom.** The bucket got another copy of a recording every 10 s, and `tuvalo delete` of a moved match asked the operator to delete matches.

**Cause.** The write of the object's name failed after the upload, and a deletion first recalled the record into etcd.

**Fix.** No upload starts while etcd accepts no writes. The bucket's tombstone alone then deletes a moved match.

**Tests.** `TestFullEtcdStartsNoUpload` and `TestMovedMatchIsDeletedWhileEtcdIsFull`.

**Limit.** Nothing moves while etcd is full, and such a deletion sends no webhook.
