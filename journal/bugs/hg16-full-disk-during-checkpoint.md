# A node exited when the disk filled during a checkpoint

A model found it in a review of the release. An earlier change made deletions and starts work on a disk that another program had filled, but left this case.

**Cause.** Pebble panics if its log cannot grow.

**Fix.** A write of the index that finds no space removes the ballast, and is repeated until it succeeds.

**Test.** `TestCheckpointWaitsIfTheDiskFillsDuringIt`.

**Rerun.** There is no script.

**Cost.** A node whose index is waiting for space also waits before it stops.

## A lack of space at a sync

Some file systems report a lack of space only at a sync, and the node still exited there. Repeating the sync alone is unsafe, because the kernel may have dropped its data.

**Fix.** The index keeps the unsynced bytes of Pebble's log and manifest. After such a failure it waits for space, writes them again, and syncs.

**Test.** `TestLackOfSpaceAtASyncOfTheIndexDoesNotEndTheProcess` was the expected failure. `TestIndexLogRewritesWhatAFailedSyncHasDropped` checks the bytes. Both failed without the fix.
They inject the error. No real file system of that kind was tested.

**Cost.** One copy of each write to the index, until its sync.
