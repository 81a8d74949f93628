# B-frames from files and pipes

Status: current. Package: `internal/media/container`.

**Problem.** The default output of x264 and OBS was refused. A frame needs a decode time that strictly increases, and a presentation time.

| Source of the decode time | Result |
|---|---|
| The container | Not built: Matroska and Annex B have none, and hardware encoders have written ones above the presentation time |
| mediacommon's `DTSExtractor` | Not built: it needs presentation times, which Annex B and `--frame-rate` lack, and guesses the step of the picture order count |
| Sort pictures by their order count as a decoder does, map the sorted timestamps, and take the one that is reorder depth positions earlier | Chosen. One path serves all containers, and the [timeline rule](timeline-rule.md) sees timestamps in order |

A reference picture leaves that buffer only after its B-frames, which would delay live video by five frames. It is therefore passed on at once while the
timestamps are regular. Fuzzing found that a picture can be presented before its GOP's keyframe, so decode times start from the GOP's first picture.

A stream that declares no depth is probed for eight frames. Giving all such streams a depth would have refused them to viewers without support for reordering, although most have no B-frames.

## What a weak viewer gets

x264 `veryfast` encoded 24 s of an animated film, scaled from 320x240 to 720p30, with CBR and AAC at 96 kbit/s. Go viewers watched through throttled proxies without delay or loss.
Each cell has the frame rate and the share of time in gaps over 500 ms, as the median of three runs of 15 s. Every viewer got all of the sound. One clip is a small sample.

| Settings | Droppable frames, bytes | 2.4 Mbit/s | 1.5 Mbit/s | 1 Mbit/s | Longest gap |
|---|---|---|---|---|---|
| 2.5 Mbit/s, GOP of 250 frames (OBS's defaults) | 45%, 17% | 26, 0% | 10, 45% | 5, 74% | 6.8 s |
| GOP of 2 s | 44%, 15% | 24, 7% | 11, 41% | 7, 64% | 1.9 s |
| GOP of 1 s | 43%, 13% | 24, 4% | 11, 40% | 5, 73% | 1.7 s |
| GOP of 1 s, no B-frames | 0%, 0% | 26, 7% | 16, 50% | 10, 61% | 1.6 s |
| GOP of 1 s, `bframes=2:b-pyramid=none:b-adapt=0` | 60%, 22% | 25, 0% | 10, 31% | 5, 73% | 1.5 s |
| The same with `bframes=3` | 66%, 30% | 26, 0% | 10, 22% | 6, 45% | 1.5 s |
| The same at 1.2 Mbit/s | 66%, 26% | 30, 0% | 30, 0% | 13, 13% | 1.0 s |

The default B-frames hardly reduce frozen time. A short GOP bounds each freeze, B-frames without a pyramid halve their sum at 1.5 Mbit/s, and only a lower bitrate removes them.
