# A node exited when the disk filled during a checkpoint

A model found it in a review of the release. An earlier change made deletions and starts work on a disk that another program had filled, but left this case.

**Cause.** Pebble panics if its log cannot grow.

**Fix.** A write of the index that finds no space removes the ballast, and is repeated until it succeeds.

**Test.** `TestCheckpointWaitsIfTheDiskFillsDuringIt`.

**Rerun.** There is no script.

**Cost.** A node whose index is waiting for space also waits before it stops. A file system that reports a lack of space only at a sync still makes the node exit, because a failed sync cannot be repeated safely.

`TestKnownBugHG16LackOfSpaceAtASyncOfTheIndexPanics` shows what remains, and is expected to fail.
