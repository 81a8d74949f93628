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

## The two histories

A download ends with the frame at 4 s. In one history the next frame has the timestamp 4.033 s, and in the other 6 s. The relay has the same frames in both
when it serves the duration, and `curl -C -` never asks for those bytes again. These attempts to refute that failed:

| Attempt | Why it fails |
|---|---|
| Start the next fragment at the estimated end, with the pause as its composition offset | The presentation times still have the hole, and they are what Firefox buffers |
| Add a sample that covers the pause | It needs a picture, so an encoder, and it would move the bytes of existing recordings |
| Give the last frame a long duration | Every growing file would declare a wrong length, and overlap its next frame |
| Refuse a range that starts after a corrected duration | With a variable frame rate that is nearly every resumed download, which then fails instead of having every frame |

These are arguments from the format; none was tried in a browser.

**Safe default.** The resumed file has every frame with its exact timestamp. With `If-Range` the client gets the whole file, which has no hole.
`TestDownloadThatEndedInAPauseResumesWithEveryFrameAndWithoutAHoleIfValidated` checks both.
