# A third temporal layer

Status: current. Package: `internal/stream/scheduler`.

## Problem

With two layers, the base layer of a 2.5 Mbit/s match needs about 1.55 Mbit/s. Below that, a viewer loses the end of every GOP.

## What a T2 frame references

In the pattern T0, T2, T1, T2, the first T2 frame needs the T0 frame and the second needs the T1 frame.

| Option | Result |
|---|---|
| The latest T0 or T1 frame, with a new field in the cursor | Not built. Every client and every stored position would need the field |
| The latest T0 or T1 frame, without a new field | Not built. After an encoder has dropped a frame, two T2 frames follow each other, and the cursor no longer names their reference |
| The previous picture, whatever its kind | Chosen. The cursor already has its sequence. The rule overstates a dependency only for that second T2 frame |

Two things follow. A T2 frame does not name its base frame, so an origin can check the next base frame's reference only if it has the earlier
frames; a wrong one makes frames undecodable by the cursor's rule, and never breaks a picture. And a viewer that resumes on the same connection
may have discarded the last picture that was sent, so the scheduler sends no T2 frame until another picture is complete.

A client that does not declare `layer_count` gets T0 and T1, which is a valid stream of two layers. Refusing it would gain nothing.

## Files

Whether a reference frame can be dropped depends on later frames, and in VP8 on their macroblocks. Even a temporal ID does not say that a T1 frame
is independent of the previous one. So `--temporal-layers 3` declares the pattern, and the parsers only confirm that a frame at the right
position leaves the base layer's buffers unchanged. Any other reference stays T0. ffmpeg decodes subsets of such VP8, VP9 and H.264 streams to identical pictures.

## H.264

A dropped T1 frame leaves a gap in `frame_num`. ffmpeg and Chromium decoded every tested subset exactly, and Firefox the base layer with a
mean luma error of 0.13. Hardware decoders are untested. The synthetic encoder's racers move at half speed with three layers, because its arena bounds a motion vector.

## Measurements

Single runs of `tuvalo-bench playback` with `--temporal-layers`, 25 s each. The cells are frames per second and the frozen share.

| kbit/s | Two layers, sound | Three layers, sound | Three layers, silent |
|---|---|---|---|
| 1,500 | 12.7, 12% | 13.4, 0% | |
| 1,150 | 8.7, 44% | 8.0, 3% | 8.8, 0% |
| 800 | 4.8, 71% | 3.6, 58% | 4.4, 14% |
| 500 | 0.5, 98% | | 0.5, 93% |

**Quality.** libvpx encoded 6 s of scrolling test patterns as 720p VP8, with a target of 2,500 kbit/s. Two layers gave 34.85 dB at 2,451 kbit/s, of which 1,539
were the base layer. Three gave 34.78 dB at 2,419, of which 1,063 were. That is one clip, and no game was measured. The same test showed
that the manual's VP9 recipe had no rate control: it gave 14 and 80 Mbit/s for two clips, and 2.4 for the first with `-minrate` and `-maxrate`.

**`slow_phones`,** with a tenth of its viewers on four cores, had no violation. Links of 1,250 to 1,450 kbit/s had 11.8 fps and a gap ratio of 0.01.
At 700 to 900 kbit/s the base efficiency was 0.68, against a target of 0.85. The first guess was that upper layers wasted the link. In the scheduler's
simulation, the efficiency is 0.70 at 800 kbit/s with all layers and with only the base layer, and 0.63 with two layers, so the cause is the choice among base frames.
