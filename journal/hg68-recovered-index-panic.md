# HG68: an archive node kept running after its index had panicked

**Found by** an independent model tester, on the core, once in a random history with I/O errors. The node logged "http: panic serving" with a failed write of the index's log.

**Cause.** Pebble panics after such a write, and may then hold its commit lock for good. A request that changes a match's trust writes the index
on its handler's goroutine, where `net/http` recovers panics. A resulting hang was read in Pebble's source, and not observed.

**Fix.** Every commit of the index runs on a goroutine of its own, so the process ends as it does for a checkpoint, and its supervisor restarts it.

**Test.** `TestFailedIndexSyncEndsTheProcessAlthoughItsCallerRecovers` failed before. The random history was not repeated, because it showed this only once.

**Cost.** One goroutine for each commit of the index.
