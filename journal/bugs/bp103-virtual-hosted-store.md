# BP103: a store that needs the bucket in the host name could not be used

**Found by** an independent model tester.

**Cause.** Every endpoint got requests with the bucket in the path.

**Fix.** `--object-store-virtual-hosted` puts it in the host name.

**Rejected.** Detecting an endpoint that starts with the bucket would break a working bucket `minio` at `minio.example.com`.

**Test.** `TestBucketIsInThePathOrInTheHostName`.
