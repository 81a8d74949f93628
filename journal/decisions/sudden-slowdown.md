# Sound in a sudden slowdown

Status: current. Package: `internal/stream/scheduler`.

**Problem.** When a link fell from 8 Mbit/s to 250 kbit/s, Chromium was silent for 5 to 6 s, although that link carries the sound four times over.
A fast viewer acknowledges every 250 or 400 ms, and its window holds 700 ms. In the trace, the relay wrote 128 kB of video before it stopped, which is 4 s of the
slow link. Audio cannot pass bytes that are already in the link's queue.

**Design.** TCP's acknowledgements show the slowdown one round trip after it begins. For a viewer with sound in state full, the relay reads them before each write.
It holds the video while a byte is 40 ms later than on a link of 1.5 times the stream, beyond the path's usual jitter. Once the viewer's own
acknowledgements have measured the link as slow, it gets the window of a reduced link. Matches without sound are unchanged.

## Each rule

The model has 96 viewers in each cell, with 48 kbit/s of audio. Cells are the mean of the missed audio, in ms.

| Rule | 8,000 to 250 kbit/s, 40 to 100 ms | 50,000 to 250, 10 to 50 ms | 5,000 to 150, 100 to 200 ms | 8,000 to 600, 40 to 100 ms |
|---|---|---|---|---|
| None | 3,235 | 4,012 | 8,361 | 238 |
| The reduced window alone | 2,547 | 2,575 | 6,929 | 113 |
| Holding the video alone, at 100 ms, with TCP read only when an Ack is overdue | 2,612 | 3,337 | 7,352 | 218 |
| That, with TCP read before each write, except on an ample link | 997 | 3,337 | 4,627 | 60 |
| That and the reduced window | 670 | 2,166 | 4,186 | 31 |
| **At 40 ms beyond the jitter, and on ample links too** | 525 | 411 | 3,613 | 52 |

In the first two columns the median viewer now misses none. With `tuvalo-bench playback --sound` and a tolerance of 65 ms, the gaps of `slowdown_250` were 3.7 and 2.0 s instead of 5.9 and 5.0.
Those of `slowdown_1200` were 0.35 and 0.50 s instead of 0.53 and 0.58, and `jitter_300` had none either way. With the final tolerance, four seeds of `slowdown_250` had 3.5, 2.0, 1.2 and 1.2 s. The player's gaps include the time for which
late but valid sound pauses the playback.

A relay that batches its writes does not read TCP's state for a near link of four times the stream, because those are most of its viewers and it is short of CPU.
They have the third row's result. The CPU cost for the others, one or two system calls per write, was not measured.

## What no sender can do

The video of one round trip is in the queue before any signal can arrive. At 150 ms that is 47 kB, or 2.5 s of a link of 150 kbit/s, which is the third column.
A keyframe that is written in that time adds 83 kB, so a tenth of the viewers in the first column still miss over 2 s. A second connection would share the queue.

## Wrong guesses

- Two fast viewers seemed to lose a frame after a stall with the new rules. The model's client had ignored a shorter acknowledgement interval until its next chunk,
  which the real clients do not. With that corrected, none does at `-audio-kbps 48 -seeds 60`.
- Audio that waits behind an old video frame looked like a second cause. Letting it pass a frame that is predicted to be late changed the loss by under 10%.
