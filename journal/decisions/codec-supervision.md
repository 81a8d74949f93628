# Codecs that stall, fail or are reclaimed

Status: current. Package: `web`.

**Problem.** WebCodecs sets no time limit for a dequeue or a flush, and the browser code waited for both without one.

| Fault | Before | After |
|---|---|---|
| Chromium's GPU process restarts under a published 2D canvas (real, SwiftShader) | No further frame and no event; `finish()` was pending after 45 s | 536 frames in the next 20 s, of 600; `finish()` resolves |
| A decoder stops without an error (mock) | Live and replay froze for good | Both continue after about 2 s |
| The hardware encoder fails although `isConfigSupported` accepts it (mock) | `start()` rejected | The third attempt is in software |
| A hardware decoder fails again after each few pictures | Each picture reset the error count, so software was never tried | Software after two faults within a minute |

**Design.** `CodecSupervisor` wraps any of the four codec classes, and is the only place that counts faults.

- A stall is 2 s without progress while the codec owes some: it has a queue, a pending flush, or more than 24 inputs since its
  last output. The third condition covers a codec that dequeues at once and then loses the input.
- The 2 s are eight checks, not one timer. One timer would fire first after a blocked page or a suspend, before the codec's queued
  outputs, and replace a healthy codec. The publisher also checks at each capture, because a hidden page's timers can be a minute late.
- A paused replay holds pictures open, which stops a hardware decoder, so detection is suspended then.
- Reclaiming is no evidence against the hardware. It counts neither toward software nor toward a replay's retries.
- The publisher also replaces its intermediate canvas, whose context is lost with the GPU process.

**Replays.** A fault used to skip the rest of its GOP, and the replay still ended as `ended` if the decoder had produced a picture
([WA128](../bugs/wa128-replay-ends-without-pictures.md)). The replay now decodes the GOP again, twice. That leaves no harmless reason to skip
frames, so every skipped GOP ends the replay with `decode_failed`.

**Codec string.** The publisher declared the requested string, `avc1.42e01f`, for any size. It now reads the profile and level from the
SPS of its probe frame: `avc1.42c01e` at 360p in Chromium.

**Colors after a replacement.** A replacement continues the epoch, whose declared color space was measured on the first encoder. Another
implementation may convert a canvas with another matrix.

| Option | Result |
|---|---|
| Start a new epoch | Rejected. It needs a coordinator, and all frames saved |
| Convert every later picture in JavaScript | Correct, but one fault then costs about 11 ms per 720p frame for the rest of the match |
| Convert from the fault on, measure the replacement with a second instance, and stop converting if it has the declared color space | Chosen |

Only mocks have exercised an encoder with another matrix, because no hardware encoder was available. A browser that hides a canvas's
pixels from scripts cannot convert them, and keeps the replacement's conversion.
