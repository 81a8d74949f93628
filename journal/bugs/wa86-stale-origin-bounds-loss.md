# WA86: A stale origin's backlog ended a loss

**Found by** a model that read the fix of [WA5](wa5-partial-old-disk.md). The encoder had moved to another origin and saved more frames, which two lost disks then took.
The first origin reconnected with its backlog, and the replay succeeded without those frames.

**Cause.** Any frame after a start of the epoch counted as proof that the encoder had continued from there.

**Fix.** The start says which frames the origin already has, and only a later one closes a lost tail.

**Test.** `TestBacklogOfAStaleOriginBoundsNoLoss`. It failed without the fix. Two tests of a continuing encoder sent all their frames at once, as a stale
origin does. They now send the last one after the others are saved.

**Rerun.** There is no script.

**Cost.** The tail stays lost if the encoder stops before the origin has reconnected. The start of an epoch uses its reference field, which `3c65ee8` ignores.
A frame that the network delays until after the reconnection still counts as new.
