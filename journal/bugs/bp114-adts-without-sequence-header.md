# BP114: ADTS without a sequence header gave a silent match

**Found by** an independent model tester. 0 of 283 packets were recorded.

**Cause.** FLV took its format only from a sequence header, and an empty one cleared it.

**Fix.** The ADTS header supplies the format, and an empty sequence header changes nothing.

**Test.** `TestADTSHeadersInFLVAreRemoved` failed before the fix. On real processes all 283 packets are recorded.

**Cost.** None.
