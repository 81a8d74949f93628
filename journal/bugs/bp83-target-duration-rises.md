# BP83: A live playlist's target duration rises after a long pause

**Found** as the cost of [the fix of WA125](wa125-hls-omits-frames-after-pause.md).
After a pause of over 10 s and up to two minutes that no keyframe follows, `EXT-X-TARGETDURATION` rises from 10 to the length of the segment with the pause.
Section 6.2.1 of RFC 8216 forbids any change of that value. Players then stay three of the longer target durations behind the live edge.

**Cause.** The frame before the pause lasts through it, so that players keep their decoder, and no segment may be longer than the target duration.

**Why it stayed open.** The three playlists with a fixed value that WA125 lists each lost frames in a player, or were refused. A fixed value of two minutes
would keep every live player six minutes behind.

**Fix.** The playlist [removes such a pause](wa125-hls-omits-frames-after-pause.md#removing-the-pause), so its target duration is always 10 s.

**Test.** `TestPlaylistOnlyGrowsAndKeepsItsTargetDurationWithAnyTiming` requires the fixed value again, with pauses of up to 30 s.
