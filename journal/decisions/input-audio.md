# Sound from files and pipes

Status: current. Package: `internal/media/container`.

**Problem.** `tuvalo publish` read only video. Sound has to stay within 45 ms of its picture for hours, although containers round timestamps to
milliseconds, store the tracks apart, and have timestamps that the [timeline rule](timeline-rule.md) replaces.

## Timestamps

| Option | Result |
|---|---|
| Publish the container's timestamps | Not built: AAC packets of 23.22 ms would last 23 or 24 ms |
| Count only samples | Not built: a lost packet, or a sound card that is 0.1% fast, would move the sound for good |
| Count samples, and return to the timestamps when they stay 15 ms away | Chosen. An hour of FLV is exact to 1 µs. With a drift of 0.1%, the tracks stay within 17 ms |

Only the video decides whether a step is replaced. Audio keeps its offset while its own timestamps continue, so a fault in the video's alone does not move it.
After a step of its own, it waits until the video's offset fits. A test applies restarts, jumps, spikes, stopped clocks and pauses to either track or both, in three
interleavings and live, and finds no lost packet and at most 25 ms between the tracks.

A wrong guess: that the video's current offset can always be tried. While a stopped clock's frames wait for their lookahead, that offset is stale, and 5 to 31 packets were
skipped as an overlap. Audio now waits for those frames.

A beep was within 2 ms of its picture in MP4, QuickTime, FLV and MPEG-TS, and for AAC in Matroska. Opus in Matroska from ffmpeg 5.1 is 7 ms early, because that muxer
declares a `CodecDelay` and also delays the video by it.

## Interleaving

| Option | Result |
|---|---|
| Hold each frame in the reader until the other track has passed it | Not built: it needs a second buffer, and a timeout for a live track that pauses |
| Merge the tracks in the queue that the pacer already reads ahead | Chosen. A recording with its audio 30 s away is sent in order, and a live track that pauses delays the other by nothing |

MP4 is the only format that can store all audio after all video, so a file is read in the order of time when its tracks are over 1 s apart.

## Libraries

mediacommon 2.11.0 parses `AudioSpecificConfig`, ADTS, Opus durations and Opus in MPEG-TS. Its `opus.IDHeader` reads the little-endian `OpusHead`
as big-endian, so it is not used.
