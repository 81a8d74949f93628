# HG68: an archive node kept running after its index had panicked

**Found by** an independent model tester, on the core, once in a random history with I/O errors. The node logged "http: panic serving" with a failed write of the index's log.

**Cause.** Pebble panics after such a write, and may then hold its commit lock for good. A request that changes a match's trust writes the index
on its handler's goroutine, where `net/http` recovers panics. The node then stayed ready, or ignored SIGTERM.

**Fix.** Every write of the index runs on a goroutine of its own, so the process ends as it does for a checkpoint, and its supervisor restarts it.
The first attempt covered only checkpoints, which no handler writes. A second tester showed that on real processes.

**Test.** `TestFailedIndexSyncEndsTheProcessAlthoughItsCallerRecovers` failed before, for a checkpoint and for a change of trust. The second tester's two scripts pass.

**Cost.** One goroutine for each write of the index.
