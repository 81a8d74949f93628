# WA280: With B-frames, a seek skipped a GOP's last picture

**Found by** an independent model tester. A seek to picture 59 showed picture 60.

**Cause.** The player compared a presentation time with the segments' decode times.

**Fix.** If the keyframe of the chosen segment is presented after the target, playback starts one GOP earlier.

**Tests.** `web/test/replay-source.test.js`.

**Rejected.** A fixed margin before each segment was tried first, but the protocol allows presentation offsets of 35 minutes.

**Cost.** Such a seek downloads one more segment before its first picture.
