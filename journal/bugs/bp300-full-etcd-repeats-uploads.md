# BP300: with a full etcd, each attempt to move left another upload

**Found by** an independent model tester, from the code.

**Cause.** The write of the object's name failed after the upload.

**Fix.** No upload starts while etcd accepts no writes.

**Test.** `TestFullEtcdStartsNoUpload`.

**Limit.** A recall still needs space in etcd, so a moved match can be deleted only after some is freed.
