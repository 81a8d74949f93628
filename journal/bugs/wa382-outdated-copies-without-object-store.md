# WA382: A coordinator without `--object-store` describes a restored match by its outdated copies

**Found by** an independent model tester. After a restore of video without `object-directory`, a coordinator without the flag reported a kept match of 20 s as `live`, and then as `abandoned` with 6 s. It was correct again with the flag.

**Cause.** Without an object store, `importBatch.findStored` leaves the answer's `Guard` zero. `deferImport` thus misses that etcd has the ID's hash, and lets the copies be confirmed.

**Open.** The untried fix reads the guard there too.

**Test.** `TestKnownBugWA382CoordinatorWithoutAnObjectStoreImportsOutdatedCopies`.
