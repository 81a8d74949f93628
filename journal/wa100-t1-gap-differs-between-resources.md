# WA100: resources disagree after a gap of one T1 frame (open)

**Found by** an independent model tester, on the archive, after [the fix of WA85](wa85-missing-frame-count.md).

**Symptom.** A publisher discarded one T1 frame of 90. `replay` had 89 frames, the index listed 61, and `missing_frame_count` was 29. No saved frame was omitted.

**Cause.** `replay` sends every decodable frame, while the segmenter and the count skip to the next keyframe. No fix was attempted.

**Test.** `TestKnownBugWA100IndexOmitsDecodableFramesAfterAGap` is expected to fail.
