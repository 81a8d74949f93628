# BP1: fast viewers lost frames when motion followed a still picture

**Found by** an independent model tester, on live delivery. Viewers with 30 ms of jitter missed 90 to 141 of 1,800 frames, and froze for 2.2 s.

**Cause.** The acknowledgements of 30-byte frames measure only the jitter, so the estimated rate fell to a few kB/s. The first frame with motion was a single chunk.
The scheduler withholds a last chunk that it predicts to be late, so nothing was sent, and nothing could correct the estimate before the next keyframe.

**Fix.** The ring splits a frame like a keyframe if it has over 16 times the size of the smallest recent base frames. An idle link always gets the first chunks,
and their acknowledgements decide about the last one. The scheduler is unchanged.

The tester's two suggestions were not built. Ignoring small samples would not help a viewer who joins during the still picture. Sending the whole frame to an idle link
would make it late on a link that really is slow.

**Test.** `TestMotionAfterAStillPictureCostsNoFrame` replaces the expected failure, and allows no missed frame. All four of its cases failed without the fix.
A one-off sweep of the simulation had random still pictures, up to 50 ms of jitter, and 400 viewers in each row:

| Link rate over the bitrate | Before | After |
|---|---|---|
| 5 to 50 | 126 viewers missed frames | 0 |
| 1.5 to 3 | 149 viewers missed frames | 0 |
| 0.1 to 1 | 3 late frames | 5 |
| 0.01 to 0.1 | 3,366 late frames | 3,268 |

These viewers ignore Deadline. The late frames of the last two rows were not investigated.

**Rerun.** All eight viewers of `live/fast_viewer_loses_frames_after_still_picture.py` missed no frame, as in its control.

**Cost.** The first frames with motion can wait for an acknowledgement. The script's longest freeze was 0.32 s, against 0.1 s in the control.
For up to about a second after a still picture, a frame has up to four chunks where it had one.
