# HG13: Slow downloads pinned memory

**Found by** an earlier model trial. 500 slow downloads held 1.9 GB of socket buffers.

**Cause.** Each kept a response from an archive node open at its client's pace.

**Fix.** [Earlier work](../decisions/replay-downloads.md) reads batches that count against the cache.

**Test.** `TestSlowDownloadsHoldLittleAndMakeRoomForLiveViewers`.

**Rerun.** There is no script. The test passes; it was not run against the old code.

**Cost.** A relay admits four downloads for each MiB of its cache.
