# LD72: A start trusted records that only the page cache held

**Found by** an independent model tester, who read the fixes of [LD9](ld9-failed-sync-at-start.md) and HG16. A node was killed between a write and its sync, on a thinly provisioned ext4
whose pool then filled. A sync of the segment failed with `ENOSPC`. A later start counted the records as held, and after a remount that node alone could not replay 11 of 100 saved frames.

**Cause.** Linux reports a failed writeback once and marks the pages clean. The next sync succeeds, and reads return the cached bytes.

**Fix.** After it has synced a segment, a start drops the file's clean pages with `posix_fadvise`, so it indexes what the disk holds. Peers supply the rest.

**Test.** `TestStartIgnoresRecordsThatOnlyThePageCacheHolds` failed without the fix. It models the cache.

**Rerun.** The case passes on the real file system. In both runs `sync -d` received the error, because a start on the full pool exited without receiving it.

**Cost.** A start reads the segments after the last checkpoint from the disk. If the disk cannot read them, cached copies no longer help.
