# WA101: a growing MP4 file has a hole at each pause in Firefox (open)

**Found by** an independent model tester, on the archive. It is a regression of [the fix of WA83](wa83-movie-depends-on-state.md).

**Symptom.** In a file that was downloaded or begun while its match was live, a seek into a pause shows the picture after it. From a `blob:` URL, playback
stopped at 4.8 s. Chromium and ffmpeg are not affected, nor is the whole file of an ended match.

**Cause.** A fragment's duration comes from the preceding frame, so the frame before a pause lasts 33 ms. That fix was kept, because an exact duration would change
the last fragment's bytes as the file grows.

**Test.** `TestKnownBugWA101GrowingMovieHasAHoleAtEachPause` is expected to fail.
