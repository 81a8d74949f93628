# BP9: Firefox emitted extra keyframes under 500 ms apart

**Found by** an independent model tester, on the browser clients. A bitrate command caused a keyframe soon after a requested one.

**Cause.** Firefox emits a keyframe after each `configure`, outside the limiter.

**Fix.** The encoder applies keyframe and bitrate commands at least 500 ms after the last one that caused a keyframe. A change that turns
out to cause none, as in Chromium, delays nothing.

**Test.** In `web/test/publisher.test.js`, "extra keyframes are 500 ms apart", with an encoder that behaves as Firefox does. It failed
without the fix.

**Rerun.** 0 of 84 extra keyframes were too early in one run, and the control passes. The script depends on timing, so that run alone proves
little.

**Cost.** A bitrate change, and in Firefox a keyframe after one, can wait up to 500 ms.
