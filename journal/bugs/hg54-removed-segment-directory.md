# HG54: A node without its segment directory stayed ready

**Found by** a model that read the fix of [WA68](wa68-removed-open-segment.md). After `segments/` was removed, every commit failed until a restart, but the node
was ready again a second after each failure. After `index/` was removed, it went on writing to removed files.

**Cause.** Only a start created or checked the directories.

**Fix.** The node creates `segments/` again, and repair refills it. Without `index/` it exits, and the next start rebuilds the index.

**Test.** `TestRemovedSegmentDirectoryIsCreatedAgain` and `TestRemovedIndexDirectoryStopsTheStore`. Both failed without the fix.

**Rerun.** A script on real processes showed the bug before the fix, and passes after it.

**Cost.** Two `stat` calls for each `--sweep-interval`.
