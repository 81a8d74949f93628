# Sending audio beside video

Status: current. Package: `internal/stream/scheduler`.

**Problem.** Audio must survive on links that lose video, obey the 2 s limit, and cost a fast viewer no write. The estimator was tuned on video alone, and many of its rules test whether the link is idle.

**Design.** A connection has one estimator and a position in each track. Audio goes first and has a larger window. Appending audio wakes no viewer: it leaves with the next video
write, or after 85 ms in place of the heartbeat. Consecutive packets share one TLS record.

To find its faults, `go test ./internal/stream/scheduler -audio-kbps 48` runs every existing property with audio, and `-b-frames` with x264's frame pattern.

## What went wrong

| Attempt | Result | Change |
|---|---|---|
| A fixed margin of 150 ms for audio, and a drop as soon as it is predicted late | Fast viewers lost audio in dozens of 500 fault schedules, in failovers where they lost no video | The video's margins. A viewer that may be fast waits for the next acknowledgement, and gets a backlog in the order of the deadlines. No audio loss remained in those schedules |
| Audio acknowledgements as rate samples | A link of 1,250 kbit/s measured 311 kbit/s while its viewer waited for a keyframe, and was reduced | Audio is a sample only after 250 ms in a queue, or in a burst of 4,500 bytes |
| No window for audio, because it is small | 43 of 360 viewers on steady links of 0.02 to 2 times the bitrate got late frames | A window of 400 ms gave 36. A stricter test of timeliness, with a gradual rise of the rate after it, gave 9 |
| Audio behind the first, unmeasured flight of a keyframe | On a link of 120 kbit/s it arrived after 2.1 s. The `very_slow` group had 28 late frames | It waits for the first rate sample. The group had none |
| Letting video pass whenever audio waits | Video took the link, and `very_slow` missed 6.7% of its audio | Only during that first flight: 1.0% |
| The rules for an idle link as they were | With audio always in flight, a link was never idle. A recovered link of 58 Mbit/s stayed at an estimate of 14 kbit/s | A link with only timely audio counts as idle, and skipped samples still age the rate's sums |
| A joiner's audio from the start of its subscription | A backlog of 19 kB in TCP's slow start made a fast link at 350 ms look saturated | Without a picture, audio starts at the live edge |
| Keyframe chunks that cannot complete in time | At 150 kbit/s and 300 ms, audio left up to 1 s old, and 49 packets were missed | One probing chunk in 3 s. None is missed from 100 kbit/s on |
| Audio that waits blocks all video | With a low estimate, a joiner got one audio packet at a time and no keyframe, so nothing corrected the estimate. With the next row, 11 of 3,000 viewers on arbitrary links still dropped frames 25 s after a recovery, against none without audio | One video chunk may pass waiting audio on a link that may be fast |
| Any acknowledgement that covers video as a rate sample | Acknowledgements kept ending with the audio at the start of the next write, so a link of 60 Mbit/s measured the stream's rate | Such a sample cannot lower the rate. Skipping it instead cost fast viewers frames after still pictures |
| The round trip's tolerance of 25 ms as it was | Audio confirmed the old round trip of a route that had become 10 to 60 ms longer. 7 of 200 distant viewers stayed reduced | Audio samples raise the round trip by 1 ms each, within that tolerance |

## Results

`BenchmarkLinks`, idle driver, 2,500 kbit/s, five streams with 100 viewers per group. The optimum ignores audio, which takes about 70 kbit/s of the link.

| Group | Base efficiency: video only | With 48 kbit/s of audio | Audio missed | Audio age p99 | Frames per second: L1T2 | x264's pattern |
|---|---|---|---|---|---|---|
| `fast` | 1 | 1 | 0 | 41 ms | 30 | 30 |
| `above_base` | 0.995 | 0.993 | 0 | 287 ms | 22.9 | 16.1 |
| `below_base` | 0.870 | 0.786 | 0 | 325 ms | 8.6 | 6.2 |
| `varying` | 0.786 | 0.744 | 0.16% | 977 ms | 17.0 | 14.1 |
| `outages` | 0.866 | 0.835 | 8.9% | 2,601 ms | 15.1 | 12.5 |

A fast viewer gets 30.0 writes per second with and without audio. With x264's pattern (P, reference B, B, B; 18% of the bytes in T1), fast viewers lose nothing, and base efficiency is 0.77 to 0.93 on the weak links.
No rule was changed for it.

Matches without audio give the same tables as before, digit for digit. The totals of 400 fault schedules differ in 3 of 3,679 connections, and are equal if a relay's Subscribe omits its two new fields.

On real processes, 600 fast viewers of one relay core used 3.85, 4.17 and 4.05 s of CPU in 10 s without audio, and 4.09, 4.44 and 4.60 s with it. That relay wrote each frame at once.
The capacity of a saturated relay was not measured. A small `main_job` on kernel links, with added narrow, lossy and distant groups, had no violation. Fast viewers missed no audio, and phones with outages 8%.
An origin with 200 matches of 150 kbit/s used 4.2 and 4.2 s without audio, and 6.1 and 5.5 s with it. Admission therefore adds 500 µs per second for a track,
which is scaled from that ratio and was not measured at saturation.

`main_job` ran three times without audio and with 48 kbit/s, alternately, on 32 cores of a shared host. Its load is fixed at about three quarters of the capacity, so this is no capacity search.

| In the order of the runs | Without audio | With audio |
|---|---|---|
| Relays, CPU seconds | 161.9, 156.8, 162.1 | 157.2, 167.6, 163.6 |
| Origins, CPU seconds | 45.0, 43.7, 45.4 | 47.8, 48.9, 50.0 |
| Fast viewers' frame age p99, ms | 244, 77, 124 | 78, 89, 212 |
| Fast viewers' missed frames | 123, 0, 0 | 0, 0, 50 |
| Phones' frame efficiency, against an optimum that ignores audio | 0.739, 0.782, 0.772 | 0.750, 0.736, 0.707 |
| Phones' missed audio; their links are down 14% of the time | | 7.8%, 7.9%, 8.2% |
| Time that the virtual CPUs waited for the host, s | 114, 23, 77 | 17, 20, 60 |

The two runs that lost frames had the longest waits of their column. That fits BP7, but was not traced.

## Still open

- A client that ignores Deadline can get late audio on a link below about twice the audio's rate: 7 of 360 viewers of the steady-link property did. Clients that obey it got none.
- With x264's pattern, 6 nearby joiners with packet loss and 3 viewers of other properties had a violation, against none with L1T2. The one that was traced joined at a keyframe of 1.4 s, and a retransmission then made a large P-frame late.
- With audio, 1 of those 6,000 joiners had a violation, and 3 of 200 viewers that resumed on a link that had just slowed received a late frame.

## Audio that lags behind the video

A viewer's audio starts at its first picture. The rule compared each packet with the viewer's *current* video cursor, so if the encoder's audio lagged by more than a frame
interval, every packet was dropped until a burst happened to deliver one first. With a lag of 60 ms, viewers on real processes had no sound for 1 s to a whole epoch. The rule now keeps
the first picture (`TestAudioThatLagsBehindTheVideoStartsAtTheFirstPicture`).
