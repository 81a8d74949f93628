# WA149: VP8 from a canvas showed translucent pixels at full intensity

**Found by** an independent model tester, on the fix of WA95. White at an alpha of 0.1 was published as 255 instead of 26, in Chromium and Firefox.

**Cause.** That fix reads the canvas with `getImageData`, whose colors are not premultiplied, and ignored alpha.

**Fix.** The conversion multiplies each color by its alpha, so the picture is over black, as with the other codecs.

**Test.** "a translucent pixel is converted as if it were drawn over black" failed before the fix. The tester's script passes in both browsers.
