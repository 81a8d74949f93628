# BP100: a late upload kept a deleted match's video in the bucket

**Found by** an independent model tester.

**Symptom.** The store executed a PUT after its retry, the move and the deletion. Nothing removed it.

**Cause.** Only a writer that got an answer looked for the tombstone.

**Fix.** The first coordinator compares one page of `frames/` with `deleted/` every 10 s.

**Rejected.** A second purge after a fixed time would miss any later write.

**Test.** `TestSweepRemovesOnlyTheUploadsOfDeletedMatches`.

**Cost.** About three requests for each directory every 10 s. A pass over 8.64 million recordings takes a day, and starts again with the coordinator.
