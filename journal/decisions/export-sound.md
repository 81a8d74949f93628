# Sound and B-frames in HLS and MP4

Status: current. Package: `internal/media/isobmff`.

Both tracks share one sequence space, so a segment stays a range of sequences, and a file one fragment for each frame.

## Holes and drift

A player decodes an audio track without gaps and takes its clock from the samples. A long sample duration, which covers a gap in the video,
would therefore put the sound ahead for the rest of the file. So would an audio clock that differs from the timestamps: 100 ppm are 360 ms in an hour.

The file's track is made gapless instead. Silent packets, which are a few constant bytes, fill each hole, and a packet is omitted once the track is
20 ms ahead. Edit lists were rejected because a growing file cannot extend one. Opus declares no pre-skip, which the timestamps already reflect.

ffmpeg measured the distance between a flash and its beep, with the samples of files played back to back:

| Export | Largest error |
|---|---|
| MP4 from a relay or a command, with holes, a pause of three minutes and epochs without sound | 10 ms |
| MP4 after an hour with a drift of 100 ppm either way | 17 ms |
| MP4 after a pause of 1,000 hours, which is shortened to 35 minutes in both tracks | 2.5 ms |
| MP4 of 45 epochs of 80 s, with AAC and B-frames, through a cluster | 20 ms, and 0.5 ms as HLS |
| HLS with the same pauses and epochs | 6.5 ms |
| One segment with a hole of 1 s | 20 ms |

## Segments without common state

A segment is packaged without the state of earlier ones. At first, its first packet had its exact timestamp, and the player was to correct the difference to the previous segment.
That was a wrong guess: browsers play packets back to back, also across segments, and Chromium only logs "Large timestamp gap detected". Every hole below the
tolerance of 20 ms, and every remainder of a filled one, therefore added up. The input's own corrections of a drift are such holes, of 15 ms.

Now two neighbors compute the same boundary from the packets before it, rounded to whole packets from an anchor, and each fills or cuts its track to that boundary.

| Option | Result |
|---|---|
| Round from time 0 | Not built. It needs no lookup, but moves every steady track by up to 11 ms, and jitter near the rounding point would add or omit a packet at many boundaries |
| Round from the run's first packet (chosen) | A steady track keeps every packet at its timestamp, also with 4 ms of jitter. It costs one cached read of the archive's index for each run |
| Let the input correct a drift only by whole packets | Not built. It misses stored matches and other publishers, and is 64 ms off at 8 kHz |

The boundary averages the last second of timestamps, so that jitter rarely crosses the rounding point after a hole. A first version filled only with Opus packets of 20 ms,
and left holes of 10 ms in a track of shorter packets. It now ends with silent packets down to 2.5 ms.

With a drift of 360 ms, or random holes, every packet is within 35 ms of its picture (`segmentaudio_test.go`). Through a cluster, ffmpeg measured 21 ms with 120 ms of drift.
No browser was measured. A discontinuity still restarts the rounding, and the player decides how the two sides join.

## Long packets

An AAC packet at 8 kHz lasts 128 ms, so whole packets of silence left the sound up to 64 ms off, from the file's start and after each hole. An edit list would correct only the start, and
a shorter sample duration nothing, for the reason above. A picture can have any time, so the pictures now follow the sound once the two are over 30 ms apart. Opus, and AAC from 22.05 kHz on, never get that far.
The shift changes by a third of the time that passes, and only after the last presentation time in the file, so B-frames keep their order and no earlier byte changes.

In `TestMP4KeepsSyncWithAACAt8kHz`, ffmpeg measured errors of 60 and 62 ms without the shift. With it, they are at most 0.5 ms, and 4.5 ms with B-frames. No browser was measured.
A segment shifts its pictures too, and both neighbors derive the shift at their boundary. All its packets are known, so the change happens before the packet that needs it,
usually in the hole. `TestSegmentKeepsSyncAfterAHoleInAACAt8kHz` measures 0.5 ms.

## One set of tracks

A muxed `SourceBuffer` and ffmpeg both need the same tracks after every discontinuity, and a live playlist cannot change its past.
A separate audio rendition would solve that too, but it doubles the requests, needs a group for each relay, and leaves `media.m3u8` silent.
So a playlist has the tracks of its first epoch, epochs without sound get silence, and `?audio=true` serves the remaining case.
In a file whose header has no audio track, later audio is in `free` boxes, which only the final index refers to. No earlier byte moves.

## What the players needed

ffmpeg accepted the first version. The browsers did not:

| Symptom | Cause | Fix |
|---|---|---|
| Chromium's own player stalled at the end of an epoch | With B-frames the sound ended two frames before the pictures | The last segment's sound is padded |
| hls.js never fired `ended` | It aligns decode times, so the first presentation offset left a hole of 67 ms | The first picture is shown from its decode time on |
| Shaka Player made a match of 16 s last 25 s | It read the audio's decode time in a segment without pictures as the video's | That segment has an empty video run |
| Shaka Player cut two pictures at a discontinuity | `EXTINF` ended at the last decode time | It includes the reordering delay |

Firefox still stalls, in hls.js and Shaka Player, if only the sound continues for over 10 s. The last picture ends with its segment, because a live
playlist does not know when the next comes, and Firefox does not cross the hole. Holding that segment back would stop the live sound in every player.

Negative composition offsets would also close the hole of 67 ms. They were not tried, because they change every segment of the epoch.

## Cutting segments

The existing binary search needs timestamps that rise with the sequence. An epoch with audio instead scans the sample index, but only for a GOP of over
8.45 s or 2,048 frames, and for the last segment of a run. It cuts before a video frame, whose time is then the exact end of the previous picture.
