# Sound in the browser

Status: partly superseded by [the playout buffer](playout-buffer.md). Package: `web`.

**Problem.** The player and the canvas publisher were silent. A flash and a beep must stay within 45 ms, a viewer who is too slow
for video must keep the sound, and a silent or muted player must keep its low delay.

## What the browsers do

Probed in Chromium 156 and Firefox 153 before the design.

| Observation | Consequence |
|---|---|
| Chromium's `AudioEncoder` and `AudioDecoder` count timestamps from the first input, and ignore a later gap. So does Firefox's encoder. It subtracts the pre-skip from the second packet on, and Chromium never does | Neither side uses a codec's timestamps. The encoder counts packets, and the decoder keeps a queue of times |
| With an OpusHead, both decoders drop 312 samples of whichever packet comes first | The player zeroes the pre-skip, since timestamps already exclude it |
| Firefox's `getOutputTimestamp()` omits the output latency: 30 ms against a recording of the device | The player uses `currentTime` and `outputLatency`, with the median of 25 readings |
| Firefox has no `MediaStreamTrackProcessor` in a page | The publisher reads both kinds of source through an AudioWorklet |
| Firefox runs no `AudioContext` without an audio device | The automated tests of sound use Chromium. Firefox was measured with a PulseAudio null sink |

## Choices

[The playout buffer](playout-buffer.md) has since replaced the rules for the live delay and for muted players.

- **Output.** `script-src` governs an AudioWorklet, so one in the player would break the documented policy of every embedding page.
  The player schedules one buffer source for each packet instead, at whole sample positions, in a context of the stream's own rate.
  A busy page can make a block late; the lead time then grows by that delay, up to 300 ms.
- **Capture.** `ScriptProcessorNode` needs no policy but runs on the game's thread, and loses sound whenever that is busy.
  Nodes serve the worklet as a file, so that the module's host in `script-src` allows it.
- **Clock.** The usual design makes the audio device the clock of the video. Here the page's monotonic clock schedules both, because
  the worker decodes and cannot read an `AudioContext`, and because video must not depend on a device that is blocked or absent.
  `SampleAligner` stretches blocks by at most 0.6% to follow that clock. The same class aligns the publisher's capture.
- **Live delay.** `PlayoutClock` has one offset for both tracks. It rises at once when either would be late, which costs one gap in the sound,
  and falls by 3 ms a second. Delaying only by the sound's own jitter would keep it unbroken, but a weak viewer's video would be up to 2 s behind it.
  The offset is computed from arrival times, so a slow decoder still pushes back on the relay and does not enlarge the buffer.
- **Muted players** decode no sound and keep the old pacer.
- **Replay rates** use WSOLA with hops of 20 ms. A buffer source's `playbackRate` would change the pitch.
- **B-frames** use `PlayoutClock` even without sound, because frames arrive in decode order and must be drawn by presentation time.
  `ReorderBuffer` releases a picture once no earlier one can follow, or once more than `reorder_depth` wait. A first version took the lowest
  offset so far as the bound, and lost a picture in the first GOP of a stream with negative offsets. Such streams now use only the depth.

## Measurements

Headless browsers played into a PulseAudio null sink, whose monitor was recorded. Each value is the time from the drawing of a
flash to its beep in that recording, in ms. The target is 16, because a picture reaches the screen at the next refresh.
These are single runs, on four cores that also ran the cluster. A failover is a pause of the viewer's relay.

| Source | Viewer | Case | Beats | Lowest, median, highest |
|---|---|---|---|---|
| Chromium, `AudioNode` | Chromium | Live, then a failover | 9, 9 | 12, 19, 24 and 16, 23, 29 |
| | | Replay after a seek, then after a pause | 6, 5 | 19, 22, 23 and 1, 9, 14 |
| Firefox, `AudioNode` | Firefox | Live, then a failover | 10, 10 | -1, 2, 8 and -2, 2, 8 |
| Chromium and Firefox, a track | Chromium | Live | 11, 12 | 6, 20, 25 and 9, 19, 27 |
| File, AAC at 44.1 kHz | Chromium | Live | 8 | 12, 12, 16 |
| File, Opus | Firefox | Live | 8 | 8, 10, 10 |
| File, AAC and B-frames at 600 kbit/s | Firefox | Live, then a failover | 8, 6 | 3, 11, 13 and 7, 10, 13 |
| | | Replay at rates 1, 2 and 0.5 | 5, 9, 3 | 9, 18, 29 and -23, -3, 15 and -27, -21, -19 |
| | Chromium | Live, then a replay | 8, 5 | 21, 32, 45 and 4, 18, 42 |
| | | The link falls to 350 kbit/s | 20 | -105, 18, 60; the two beyond 45 came first, while the delay rose |
| | | Then to 120 kbit/s, for 12 s | 6 | 16, 20, 26; 11 beeps were heard |

**Tracks.** In Chromium, a continuous track was 30 ms later than a node (a median of 49 ms), so the publisher subtracts twice its context's
`baseLatency`, which is 0 in Firefox. Beeps that started at an idle `MediaStreamAudioDestinationNode` had clicks. The first guess, a mismatch of
sample rates, was wrong: they remained at equal rates, and ended once a silent source kept that node active. At rate 2, a replay of such a
recording, made before the correction, had 2 of 12 beats at 47 ms. One run at rate 2 beside other browsers had a beat at -141 ms.

**Drift.** No run lasted an hour. Instead, libfaketime made the publisher's audio device 1,000 ppm fast and the viewer's 1,000 ppm slow
(the recording showed 923 to 1,191) for ten minutes. That is 600 ms on each side, where an hour at 100 ppm is 360 ms. From Chromium to
Firefox, the medians of the four periods were 16, 15, 17 and 16 ms. Of 590 beats, 6 were beyond 45 ms, with the extremes -74 and 96.
Other browser tests shared the cores for most of that run. A unit test covers a whole hour on simulated clocks.

**Cost.** On loopback, the delay with sound on was 0.13 to 0.32 s without B-frames, and 0.44 s after a failover.
