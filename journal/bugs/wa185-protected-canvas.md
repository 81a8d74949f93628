# WA185: A canvas that Firefox protects from fingerprinting was published as noise

**Found by** a model, on the fix of [WA95](wa95-firefox-publisher-colors.md), which caused it. Firefox 140 with `privacy.resistFingerprinting` published four color bars
as one unrelated color with VP8. With VP9 it had the wrong colors of WA95.

**Cause.** With that preference `getImageData` returns a placeholder. The publisher used it to convert VP8 pictures, and to measure the encoder's matrix.

**Fix.** The publisher checks whether it can read a known color back. If not, the browser converts VP8 pictures as for any other codec, and the measurement reads a `VideoFrame`.

**Test.** `TestBrowserDrawsTheColorsThatFirefoxPublishes` now also publishes with a replaced `getImageData`, and failed before the fix.
It cannot use the preference, which in Firefox 153 removes WebCodecs too.

**Rerun.** In Firefox 140 with the preference, that test failed for VP8 and VP9 before the fix, and passes with it.
The milder `privacy.fingerprintingProtection` changed 227 of 49,152 channels by up to 3 of 255 in Firefox 140, and none in Firefox 153.

**Cost.** If another browser hides its pixels and converts with BT.709, its VP8 exports have the remainder of WA95.
