# BP113: ffmpeg's `-f tee` and `-f fifo` published nothing

**Found by** an independent model tester. The node reported corrupt lengths.

**Cause.** Without a global header, ffmpeg sends Annex B in FLV.

**Fix.** A sample whose lengths do not add up, and which begins with a start code, is read as Annex B.

**Test.** `TestUnusualH264FramingChangesNoFrame` failed before the fix. On real processes all 180 pictures are recorded.

**Cost.** None.
