# WA188: An input that ends within a frame can publish a broken last picture

**Found by** an independent model tester, on the inputs. An MPEG-TS pipe closed after a whole packet within a keyframe. That part was published and saved without a warning, and the exit status was 0.
Annex B does the same at almost any byte.

**Cause.** Neither Annex B nor an unbounded PES packet declares a frame's size, so the end of the input completes the last frame.

**Why it stays open.** Without decoding, the only sign in MPEG-TS is that the last packet has no stuffing. In 5,999 whole frames from ffmpeg, 27 ended that way too.
Such a rule would therefore discard the valid last frame of about one input in 200, and report damage. It was measured, and not implemented. Annex B has no sign at all.

**Test.** `TestKnownBugWA188InputThatEndsWithinAFramePublishesItsStart` (now `TestLastFrameWhoseEndIsUnprovenIsSkippedOrReported`) was expected to fail.

## Outcome

The two histories remain: the last frame is whole, or it was cut. If a pipe closes without `--end-at-eof`, its writer may have crashed, so that frame is skipped with a warning
unless stuffing or a PES length proves its end. In a file, and with `--end-at-eof`, it is published with a warning, which every Annex B file therefore gets.
`TestLastFrameWhoseEndIsUnprovenIsSkippedOrReported` replaces the expected failure.

Only the slice data could show that the last macroblock is present. Of the project's libraries, mp4ff 0.64 and mediacommon 2.11 parse H.264 as far as slice headers, and neither has a CAVLC or CABAC decoder. The verdict stands.
