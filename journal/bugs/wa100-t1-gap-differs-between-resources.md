# WA100: resources disagree after a gap of one T1 frame

**Found by** an independent model tester, on the archive, after [the fix of WA85](wa85-missing-frame-count.md).

**Symptom.** A publisher discarded one T1 frame of 90. `replay` had 89 frames, the index listed 61, and `missing_frame_count` was 29. No saved frame was omitted.

**Cause.** `replay` sent every decodable frame, while the segmenter and the count skip to the next keyframe. So does the origin: no release has confirmed a frame between a gap and a keyframe.

**Fix.** `replay` and `recording` also continue at the next keyframe. After lost frames they still send every decodable one, because those were saved.

**Test.** `TestReplayAndIndexHaveTheSameFramesAfterAGapOfOneT1Frame` replaces the expected failure, and failed without the fix. `TestReplayKeepsTheSavedFramesAfterALostT1Frame` covers the loss.

**Rerun.** With real processes, the replay had 89 frames before the fix. It now has the 61 that were confirmed, and `missing_frame_count` is 29.

**Cost.** Replays omit up to a GOP of decodable but unconfirmed frames after such a gap. Adding them to HLS and MP4 instead would have changed the files of finished matches.
