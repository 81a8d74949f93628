# WA207: After a rollback of etcd, a deleted match was described as ended

**Found by** the audit's `catalog`, in one description.

**Symptom.** All coordinators started on disks from before a deletion. Until their first import, about a second later, they described the match as `ended`, without `stale`.

**Cause.** `LookUpMatch` took a finished record as current, because no archive node can contradict an end. They can still know a later deletion or `keep`.

**Fix.** It imports a finished match like any other while two of its nodes are uncompared. If they do not answer, the match stays available, as WA26 in the [fault model](../../docs/guarantees.md#fault-model) says.

**Test.** `TestLookupAfterARollbackFindsTheDeletionOfAFinishedMatch`.
