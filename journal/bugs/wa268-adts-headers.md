# WA268: ADTS headers reached the exports

**Found by** an independent model tester. Chromium could not play the HLS.

**Cause.** AAC packets were passed on unchecked.

**Fix.** The reader removes ADTS headers, in any container, with the parser that MPEG-TS uses.

**Test.** `TestADTSHeadersInFLVAreRemoved` failed before the fix.

**The first fix failed.** Its packets were slices of their message, which the ingest node's queue did not count. An independent model tester raised the heap to 961 MiB with one stream. They are now copied, which `TestADTSPacketRetainsNoOtherPartOfItsMessage` checks.

**Cost.** One copy of each such packet.

**What remains.** Recordings that already have such packets keep them.
