# BP363: Opus with an empty sequence start was left out

**Found by** an independent model tester. The match was silent.

**Cause.** The demuxer required an `OpusHead`.

**Fix.** Such a track is stereo, which also decodes mono packets.

**Test.** `TestOpusWithAnEmptySequenceStartIsStereo` failed before the fix.

**Cost.** None.
