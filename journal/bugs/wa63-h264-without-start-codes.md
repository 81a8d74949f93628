# WA63: H.264 frames without start codes became empty MP4 samples

**Found by** an independent model tester, as a lead. The response had status 200.

**Cause.** The conversion dropped everything before the first start code.

**Fix.** Segments, `recording.mp4` and MP4 output fail with `bad_frame`. The raw formats still have the payloads.

**Test.** `TestH264FrameWithoutAStartCodeIsNotPackaged`. It failed without the fix.

**Rerun.** There is no script.

**Cost.** None known.
