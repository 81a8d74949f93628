# WA251: a paused coordinator started a moved match again

**Found by** an independent model tester.

**Symptom.** The ID became live without an encoder, and its replay succeeded with no frame.

**Cause.** A start required that etcd had no record, which holds again after a release.

**Fix.** The absent match that a lookup returns carries the revision of the ID's shard, and its write compares that. This covers starts, schedules, imports and restores, also without `--object-store`.

**Test.** `TestStartThatPrecedesAWholeMatchAndItsMoveConflicts`.

**Cost.** A start in a cluster without a bucket makes one more read of etcd. A transaction of an import has 40 records instead of 50.
