# WA95: Matches that Firefox published had wrong colors

**Found by** an independent model tester, on the clients. Chromium showed them with channel errors of up to 41 of 255.

**Cause.** Firefox converts a canvas with the BT.601 matrix, but reports BT.709. The publisher declared what it reported.

**Fix.** The publisher encodes one color from its canvas, and as converted by each of the two matrices. It decodes all three, and
declares BT.601 if only that picture equals the canvas's. If the measurement fails or takes 2 s, it keeps the reported matrix.

**Test.** `TestBrowserDrawsTheColorsThatFirefoxPublishes` failed before the fix.

**Rerun.** In the tester's script the largest error is now 5, and still 1 in its control, in which Chromium publishes.

**Cost.** `start` encodes two more frames and decodes three. Earlier recordings keep their declaration.

**Related.** Chromium's VP8 is full-range BT.709, which neither VP8 nor IVF can declare. Other players show such an export with wrong
colors, and [the manual](../docs/media.md#writing-a-file) says how to correct them.
`TestKnownBugWA95ExportOfVP8LacksItsColorSpace` is expected to fail.
