# WA19: Unsaved frames were listed and counted

**Found by** an independent model tester, on recorded histories. After one archive node alone had received 20 s of frames, a seal removed
ten listed segments, and `duration_us` was five times the replay.

**Cause.** The playlist used the union of all nodes, and the duration ignored the seal.

**Fix.** An open epoch is listed only as far as two nodes have reached. If that withholds over one segment and a node is absent, the index
has an error. The duration, also that of `match.saved`, now comes from the replay's own timeline.

**Test.** `TestFramesOnOneNodeAreNeitherListedNorCounted`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** A query about an unfinished match waits up to 150 ms for a slow third node.
