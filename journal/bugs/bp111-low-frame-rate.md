# BP111: B-frames at 2 frames per second were refused as too fast

**Found by** an independent model tester. x264's defaults at 1 or 2 frames per second were said to exceed 240.

**Cause.** The first decode time is negative, and the rate limiter counted from 0.

**Fix.** The limiter starts at its first time.

**Test.** `TestBFramesAtALowFrameRateAreAccepted` failed before the fix.

**Cost.** None.

**Wrong guess.** That seemed to be all, but the rerun over RTMP lacked 1 of 12 pictures. The fix of [LD105](ld105-pause-among-b-frames.md) restored it.

**What remains.** A second independent model tester found that B-frames at 1 frame per second with sound and a GOP of 10 s lose pictures, which reach the queue over 2 s after their audio
(`TestKnownBugBP111BFramesAtOneFramePerSecondLosePictures`). No fix was attempted.
