# WA95: Matches that Firefox published had wrong colors

**Found by** an independent model tester, on the clients. Chromium showed them with channel errors of up to 41 of 255.

**Cause.** Firefox converts a canvas with the BT.601 matrix, but reports BT.709. The publisher declared what it reported.

**Fix.** The publisher encodes one color from its canvas, and as converted by each of the two matrices. It decodes all three, and
declares BT.601 if only that picture equals the canvas's. If the measurement fails or takes 2 s, it keeps the reported matrix.

**Test.** `TestBrowserDrawsTheColorsThatFirefoxPublishes` failed before the fix.

**Rerun.** In the tester's script the largest error is now 5, and still 1 in its control, in which Chromium publishes.

**Cost.** `start` encodes two more frames and decodes three. Earlier recordings keep their declaration.

## VP8 exports

**Cause.** Chromium converts every RGB picture with BT.709, also one that is labeled BT.601, and neither VP8 nor IVF can declare that.
ffmpeg decoded an export's gray of 16 as 0, and its green of 192 as 232.

**Fix.** For VP8, the publisher converts each picture to limited-range BT.601 itself.

**Test.** `TestBrowserDrawsCanvasColors` now decodes the export of a real cluster with ffmpeg, and failed before the fix.

**Cost.** With VP8, a 720p frame takes 11 ms of the page's thread instead of under 1 ms, on a busy machine without a GPU. H.264, the default, is unchanged.

**Safe default.** Earlier recordings, and VP8 files with another color space, would need a second encode. A full-range BT.709 stream and a limited-range BT.601
stream with the same samples give the same IVF file. `tuvalo watch` and `tuvalo replay` print the ffmpeg options that convert it, and the `recording` resource has them
in a header. `TestOutputSaysWhatItsFormatCannotHold` checks the warning.
