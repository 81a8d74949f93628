# BP115: Stray bytes in the AVC record prevented publishing

**Found by** an independent model tester. The keyframe was said to precede its SPS.

**Cause.** An unreadable extension after the parameter sets counted as damage to the whole record.

**Fix.** The extension is ignored.

**Test.** `TestUnusualH264FramingChangesNoFrame` failed before the fix. On real processes all 180 pictures are recorded.

**Cost.** None.
