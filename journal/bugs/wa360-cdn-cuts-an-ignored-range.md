# WA360: Behind the nginx example, a resumed WebM download was damaged

**Found by** an independent model tester. `curl -C -` got a 206 and exited with 0, although the relay had ignored the range.

**Cause.** The example cached `recording.webm`, and cut the range from the relay's 200. That answer was cacheable, so any CDN could do the same, also with an MP4 file.

**Fix.** An answer that ignores a range has `no-store`, and the example does not cache `recording.webm`.

**Test.** `TestAnswerThatIgnoresARangeIsNotCached` failed without the fix. In the tester's script, curl now reports that it cannot resume.
