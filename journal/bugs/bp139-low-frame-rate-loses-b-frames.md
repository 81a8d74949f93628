# BP139: At 5 fps, the live player discarded B-frames

**Found by** an independent model tester. It drew 36 of 75 pictures.

**Cause.** The decoder's idle flush came before the next frame, and released a picture that later B-frames precede.

**Fix.** For a reordered stream, the idle timeout also covers the latest frame interval, up to 500 ms.

**Tests.** `web/test/decoder.test.js`, from 2 to 30 fps. Chromium drew 75 of 75.

**Cost.** The last pictures before a pause of such a stream are drawn one frame interval later. Below 2 fps, the flush can still come first.
