# BP312: A final gap blocked the MP4 file of an interrupted match

**Found by** an independent model tester, from reading. `recording.mp4` answered `bad_request` if only provisional segments followed a gap, although no encoder could fill it.

**Cause.** `hasOpenGap` took every gap after the settled segments for open.

**Fix.** It compares the gap with the floor.

**Test.** `TestGapBeforeAProvisionalSegmentIsOpenOnlyAboveTheFloor` failed without the fix.
