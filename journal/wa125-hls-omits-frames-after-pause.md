# WA125: HLS players omitted the frames after a long pause

**Found by** an independent model tester, on the clients. After 12 s without a frame, hls.js and Shaka Player dropped everything up to the next
keyframe, which was 190 of 300 frames. Without a further keyframe they stalled or ended early.

**Cause.** A pause that exceeded the [fixed target duration](replay-playlists.md) became a discontinuity, after which players can decode only from a keyframe.

**Fix.** Within a GOP, the frame before the pause lasts through it, and the playlist's target duration rises to fit that segment.
Three ways to keep the target duration failed on real processes:

| Playlist | hls.js | Shaka Player | Chromium's own player |
|---|---|---|---|
| The rest of the pause as `EXT-X-GAP` segments | Drops frames or stalls | Plays all | Stalls |
| An `EXTINF` of 10 s for the longer segment | Plays all | Drops frames | Stalls |
| An `EXTINF` above the target duration | Plays all | Plays all | Refuses the playlist |

**Test.** `TestLongPauseIsADiscontinuityOnlyBeforeAKeyframe` failed before the fix. `TestPlaylistOnlyGrowsAndKeepsItsTargetDurationWithAnyTiming`
required the fixed value in this case too, and now requires exactly the raised one.

**Rerun.** hls.js and Shaka Player decode all 300 frames in Chromium, with and without a further keyframe. Chromium's own HLS player still stalls at the pause.
It also drops frames after one of 8 s, which was never a discontinuity.

**Cost.** In such a match the target duration changes while it is live, which RFC 8216 forbids, and players then stay three of the longer target durations behind. That is [BP83](bp83-target-duration-rises.md).

**Still open.** A pause of over two minutes remains a discontinuity, because that delay would make the live playlist useless. `tuvalo publish` removes
pauses of over one minute. `TestKnownBugWA125PauseOfMinutesResetsTheDecoderWithinAGOP` is expected to fail.
