# WA380: The replay of a finished match could shrink before its decision

**Found** while undoing [the fix of HG155](hg155-full-disks-block-decision.md), by a variant of an independent model tester's script. Two archive disks fill before the third, `tuvalo end` finishes the match,
and the third node is killed. `replay` succeeds with 197 frames before the kill, and with the 112 saved ones after it. Release 1.0.0 does the same.

**Cause.** A frame stream waits 2 s for the decision, and then serves every frame that an answer holds. A frame that was never saved can have one copy, and a decision without that node omits it.

**Open.** No fix was built. A reader could refuse a frame with one copy, but it cannot tell that frame from a saved one whose other holder is down, so `replay` would be unavailable with one full disk and one absent node.
A reader that the holder does not answer would also still serve fewer frames than a later decision. Both need readers and decisions to share one rule for unsaved frames.

**Test.** `TestKnownBugWA380UndecidedReplayHasFramesThatTheDecisionOmits`.
