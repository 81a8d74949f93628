# WA199: Restored copies with their indexes omitted saved frames without an error

**Found by** an independent model tester, on the attempt at [WA162](wa162-match-resumes-before-rebuild.md). The directories of the coordinator and of two archive nodes were copied during an interruption,
with `index/`, and that of the third node after the match had resumed. All started on those copies later. The replay succeeded with 120 of 180 saved frames (`copy_restore.py directory_etcd_index`).
Without `index/` it ends with `data_loss`.

**Cause.** A node with an index detects a rollback only by the log end that it has reported to the coordinators, and their copy has no later one. Each node therefore counts as restarted, and keeps its vote.

**Why it is open.** No fix was attempted. The restored data equals that of a cluster in which the two nodes had stopped and the third had received unconfirmed frames. Treating that case as a loss would give
false errors after ordinary outages. An inode number in the index would detect a copy of the files, but not a block-level snapshot. The manual now says that `index/` must not be restored.

**Test.** `TestKnownBugWA199RestoredCopiesWithIndexesOmitSavedFramesWithoutAnError` (now `TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue`) was expected to fail.

## Outcome

Copied files get a new disk ID, so the replay reports the loss. `TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue/with_indexes` replaces the expected failure. Snapshots of blocks from one moment equal a power loss at that moment, and get only the `recovered` warning. See [ledger-storage.md](../decisions/ledger-storage.md).
