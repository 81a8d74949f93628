# WA101: a growing MP4 file has a hole at each pause in Firefox

**Found by** an independent model tester, on the archive. It is a regression of [the fix of WA83](wa83-movie-depends-on-state.md).

**Symptom.** In a file that was downloaded or begun while its match was live, a seek into a pause shows the picture after it. From a `blob:` URL, playback
stopped at 4.8 s. Chromium and ffmpeg are not affected, nor is the whole file of an ended match.

**Cause.** A fragment's duration came from the preceding frame, so the frame before a pause lasted 33 ms.

**Fix.** Each frame lasts until the next. Only the file's last frame has an estimate, which a longer file keeps if it is within 1 ms. So at a constant frame rate
no byte changes, and otherwise only those four do. No offset moves, and the `ETag` changes with every added frame, as before.

**Tests.** `TestFrameOfAGrowingMovieLastsUntilTheNext` was the expected failure. `TestNextFrameChangesNoByteOfAGrowingMovie` required the hole. Its replacements are
`TestNextFrameAtAConstantRateChangesNoByteOfAGrowingMovie` and `TestFrameAfterAPauseChangesOnlyTheLastDurationOfAGrowingMovie`, which compares every other byte.

**Rerun.** With real processes and a pause of 3 s, Firefox showed the later picture at a seek into the pause and had two buffered ranges. It now shows the earlier picture and has one.
Playback did not stop in that run, before or after the fix.

**Cost.** An earlier file is no longer always a prefix of a later one.

**What remains.** A resumed download keeps the estimate of the frame at which its first part ended. That frame's duration was unknown when it was served, and no later box
can amend it. Omitting the frame would omit a saved one, and refusing the file would stop downloads during every pause.
`TestKnownBugWA101ResumedMovieHasAHoleAtItsResumeOffset` is expected to fail.
