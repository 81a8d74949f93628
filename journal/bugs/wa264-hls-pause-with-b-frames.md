# WA264: HLS presented pictures 12 s late after a pause with B-frames

**Found by** an independent model tester. Two pictures were out of order, and 2 s of silence overlapped the next segment.

**Cause.** The playlist removed the pause from decode times, but not from the presentation offsets that span it.

**Fix.** The segmenter marks the segment before such a pause, and the previous one if the same frame has ended it. Their form in a playlist subtracts the pause from those offsets, pads no audio, and has `-pause` in its name.

**Test.** `TestPlaylistRemovesAPauseFromThePresentationOffsetsThatSpanIt` failed without the mark. On real processes no picture is out of order, and the audio is continuous.

**Cost.** Those segments have new names, so during a rolling upgrade a relay of the other release does not serve them.

**What remains** is WA320. If a GOP of over 10 s forces a cut between such a picture and the pause, the earlier segment may be listed before the pause is known, and keeps its offset.
