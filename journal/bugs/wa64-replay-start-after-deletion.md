# WA64: A replay that raced a deletion started at frame 1

**Found by** an independent model tester, as a lead. A range began at frame 1 instead of its keyframe.

**Cause.** A node with the tombstone answered the keyframe query with 0, and the relay then read from a node without it. This is inferred
from the code.

**Fix.** That node now answers `unknown_match`.

**Test.** `TestKeyframeQueryFailsAfterADeletion`. It failed without the fix.

**Rerun.** There is no script.

**Cost.** None known.
