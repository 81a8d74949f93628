# WA268: ADTS headers reached the exports

**Found by** an independent model tester. Chromium could not play the HLS.

**Cause.** AAC packets were passed on unchecked.

**Fix.** The reader removes ADTS headers, in any container, with the parser that MPEG-TS uses.

**Test.** `TestADTSHeadersInFLVAreRemoved` failed before the fix.

**Cost.** None.

**What remains.** Recordings that already have such packets keep them.
