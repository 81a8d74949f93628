# T52: During an outage of the bucket, a test got `match_ended` instead of `unavailable`

**Found by** a clean run of CI on `342fb2cc`, once, in the pass of `TestObjectStore` with the race detector.

**Symptom.** A grant for a moved match was refused with `match_ended`. That answer is true, but the test expects that only the bucket knows the match.

**Cause: not traced.** Only a confirmed record in etcd gives that answer during an outage. The test never waited for that record's absence: its wait for the release also accepts a released record in etcd, and a late request can recall one until the mover's next pass.
14 runs of the unchanged test did not repeat the failure.

**Change.** The test waits until a backup has no record before it starts the outage. No assertion changed. That wait found no record in its first 26 runs, so it is not shown to remove the cause.

**Open.** If the failure returns, the record is inserted during the outage. Look at `importStored` and `deferImport` then.
