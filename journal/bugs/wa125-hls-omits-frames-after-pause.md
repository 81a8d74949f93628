# WA125: HLS players omitted the frames after a long pause

**Found by** an independent model tester, on the clients. After 12 s without a frame, hls.js and Shaka Player dropped everything up to the next
keyframe, which was 190 of 300 frames. Without a further keyframe they stalled or ended early.

**Cause.** A pause that exceeded the [fixed target duration](../decisions/replay-playlists.md) became a discontinuity, after which players can decode only from a keyframe.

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

A pause of over two minutes remained a discontinuity, because that delay would make the live playlist useless.

## Removing the pause

Every attempt above kept the pause on the playlist's timeline. The playlist now leaves it out, as it already did before a keyframe.
The segment before the pause ends with its last frame, and the segments up to the next discontinuity have their decode times shifted.
They have other names, so `index.json` and `<tuvalo-player>` keep the exact timestamps.

| Option | Why not |
|---|---|
| Shorten the pause to 5 s | A pause before a keyframe is removed whole, and 5 s of a still picture say nothing about its length |
| Shift only the rest of the GOP, then add a discontinuity | ffmpeg ignores discontinuities, and would show the pause at the wrong picture |

**Result.** With a pause of three minutes in a GOP of 120 frames, hls.js, Shaka Player and Chromium's own player each decode all 180 frames,
and ffmpeg decodes the published pictures. Chromium 156's own player also decodes all frames after pauses of 2, 4 and 8 s, which stay in the playlist,
so the loss after 8 s that is reported above did not recur.

**A wrong first version.** With sound, all three players lost the rest of the GOP. The audio before the pause had a negative time after the shift,
which was clamped to 0 and then looked like a hole to fill.

**Tests.** `TestLongPauseIsADiscontinuityOnlyBeforeAKeyframe` now includes pauses of three minutes and one hour.
`TestPlaylistRemovesALongPauseWithinAGOP`, `TestExportsKeepSoundAndBFramesInSync` and `TestChromiumPlaysEveryPictureOfTheExports` are new.

**Cost.** Such a playlist is shorter than the match, and a relay caches its later segments in both forms.

**Publishers.** The Go and JavaScript libraries ask their encoder for a keyframe once it has emitted no video for 5 s, outside the keyframe budget. They ask during the pause, so that the first
frame after it is the keyframe; asking at that frame would leave a few dependent frames behind the pause. A jump of 5 s in the timestamps causes a request too. `publisher_pause.txt` tests it.
