# Sound in the browser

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
