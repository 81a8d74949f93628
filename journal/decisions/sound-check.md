# An independent check of sound and B-frames

Status: findings. Package: `internal/media`.

Model-written, by a tester that wrote none of the features.

## Method

`tuvalo up` ran real processes with credentials. The input was x264 `veryfast` with CBR and B-frames at 320x180, with a flash and a beep in each second
over a quiet tone. Its 22 variants covered FLV, MP4, QuickTime, Matroska and MPEG-TS, as files and pipes; AAC from 8 to 96 kHz and Opus; mono to 7.1; and sound that starts late or ends early.
No HE-AAC encoder was available, so that case is an LC core with explicit SBR and PS headers.

- A Go viewer and a Go replay compared each frame's hash, kind and times with the publisher's `--ack-log`.
- ffmpeg compared the decoded pictures and the audio packets of `tuvalo watch`, `tuvalo replay`, `recording.mp4` and HLS with the input's.
- Chromium and Firefox played into PulseAudio null sinks, as in [the first measurements](browser-sound.md). Each value is the time from a flash to its beep.

Each case ran once or twice. For some minutes the host took a third of the CPU time from the virtual machine. The player's sound then had several gaps per
second, mostly of 10 to 150 ms, and beats up to 181 ms late. The browser results below are from the other runs.

## Faults found and fixed

| Fault | Cause | Test |
|---|---|---|
| Chromium decoded no picture of a CBR stream that ffmpeg had copied into MPEG-TS | The SEI with the buffering period preceded its SPS. The input now moves it | `TestSEIFollowsTheParameterSetsOfAKeyframe` |
| A request for the MP4 file of three frames raised a relay's memory from 46 to 639 MiB | The AAC description declared 16 MHz, so 30 minutes of silence had 29 million packets. The 24 hours that a file may have would take 48 times that | `TestAudioDescriptionCannotInflateSilence` |
| The player lost the center channel of 7.1, and played that of 4.0 only on the left | Web Audio mixes only mono, stereo, quad and 5.1 | `downmix.test.js` |
| A replay in Firefox lacked the last two pictures of each epoch with B-frames: 89 of 93 | Its `configure` discards held pictures unless a flush precedes it | `decoder.test.js` |
| MP4 would have refused a restart from FLV to MPEG-TS with the same AAC. Found by reading | It compared the bytes of the descriptions, and ffmpeg's has a sync extension | `TestAACTrackContinuesWithAnEquivalentDescription` |

The manual now also says that ffmpeg holds a live pipe's video for up to 10 s while the sound is absent. AAC at 8 kHz was 61 ms late in MP4, which exceeds the 45 ms, and is [fixed](export-sound.md#long-packets).

## Results

| Case | Result |
|---|---|
| Every variant, saved | Every published picture and packet. AAC 2.1 and 4.1 are published without sound, with a warning |
| MP4 and HLS | Within 13 ms of the input's own offset, except for 19 ms with HE-AAC and the case of 8 kHz |
| The manual's OBS recipe for 118 s, with a kill and a pause of a relay, an origin and an archive node | A Go viewer, the replay and every export had all 3,542 pictures and 5,532 packets |
| The browsers in that run | Chromium 0 to 43 ms, Firefox -17 to 33 ms, except at the skip below. A relay's pause cost 0.27 s of sound and three pictures, once |
| A relay paused for 15 s while its viewers moved | The status was `degraded`, and never `outage` |
| Three epochs, with and without sound, and with AAC and Opus | Every frame live. hls.js and the player played on. MP4 refuses the change of codec, as documented |
| A gap of 11 s | Both tracks continued at its end, 3 ms apart in MP4 and -12 to 17 ms in the player. hls.js had single beats at up to 54 ms |
| A canvas game, from each browser to the other, through failures | -5 to 31 ms, and one beat of 234 ms while the delay rose. Firefox encodes VP8, which has no MP4 |
| A stream of 660 kbit/s over `tbf` links of 500 and 250 kbit/s, with two relay kills | A Go viewer got all 1,686 packets, with 517 and 59 of 1,081 pictures |
| The clients of release `6194cdb` | They watch and replay every picture of a match with sound, and get `unsupported_version` for B-frames, live at the next keyframe |
| Floods, skewed tracks, oversized and undeclared packets, from the Go client and a raw connection | All 20 got `rate_limited` or `bad_frame` with the cause, and another match lost no frame |

For exports, a publisher sent an hour as one epoch, with a new connection for each burst. The ranges are those of three runs, and the relay's peak memory includes its cache of the file.

| Match | MP4 file | Layout | Download | Relay, after each | `tuvalo replay` |
|---|---|---|---|---|---|
| An hour, silent | 241 MB | 0.1 s | 2.9 to 4.0 s | 90 and 366 MiB | 2.1 to 2.2 s, 65 MiB |
| An hour with AAC | 336 MB | 0.2 s | 6.3 to 6.7 s | 120 and 507 MiB | 3.7 to 4.3 s, 80 MiB |
| Six minutes with AAC (one run) | 34 MB | 0.04 s | 0.7 s | 65 and 102 MiB | 0.6 s, 58 MiB |

A wrong guess: downloads of 15 to 32 s suggested a quadratic cost, but those runs shared their cores with other tests.

## Observed and left as it is

- HLS shows the first picture of each run two frames early. That is [deliberate](export-sound.md#what-the-players-needed), and every later picture is exact.
- A live fragmented MP4 changed origin in 1 of 12 publishes while the CPU was saturated, and in 0 of 24 otherwise. The standby had reported that the relays lacked an
  acknowledged frame for over 200 ms, which is the specified reason to move. Its viewer missed no more frames than the others.
- With fragments of 2 s, live viewers miss about 3.5 s near the start, while the input is recognized as live. The recording is whole, and the released publisher loses more.

## Observed and fixed later

[One playout clock](playout-buffer.md) now changes its speed instead of jumping.

- A viewer who waited for the OBS recipe's start had a delay of 1.5 s, because ffmpeg's first frames are that old. After about 15 s the player skipped to 0.25 s, and two beats were up to 230 ms apart.
- When a link became too slow for video, the player's delay rose to 1.5 s in steps. Those gaps took about 1 s of the sound, and one flash came 0.3 s after its beep.
