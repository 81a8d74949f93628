# WA11: A lost H.264 frame went unnoticed

**Found by** an independent model tester, on the connectors. Without the frame before the wrap of `frame_num`, 44 of 179
pictures were wrong, with no warning.

**Cause.** The check exempted every `frame_num` of 0. It also compared with the previous slice instead of the previous
reference, so in a stream with two layers it missed lost T0 frames.

**Fix.** Only IDR frames are exempt, and the comparison is with the latest reference slice.

**Test.** `TestEveryLostH264ReferenceFrameIsNoticed` removes each frame in turn, and failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
