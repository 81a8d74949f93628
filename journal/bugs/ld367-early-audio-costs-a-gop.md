# LD367: A live input at a low frame rate with early audio loses a GOP after congestion

**Found with** the random RTMP streams of an independent model tester. Two streams had 4 frames per second, audio that arrived 1.6 s early, a slow or stalled uplink, and an encoder that then dropped pictures. Each lost 8 more pictures in most runs, with a warning. Release 1.0.0 does the same.

**Cause, from reading the code.** After irregular arrivals, the keyframe that ends a pause waits 0.5 s for later pictures to confirm its timestamp. The audio is then 2.1 s ahead, which exceeds `MaxTrackSkew`, so `trackFilter` skips that GOP.

**Open.** No fix was built.

**Test.** `TestKnownBugLD367LowFrameRateWithEarlyAudioLosesPicturesAfterCongestion` has the slow uplink.
