# Giving replays only the remainder

Status: current. Package: `internal/relay/replay`.

## Problem

Replays share a relay's port, cores and uplink with live viewers, and a replay viewer takes a segment as fast as it can.

## Test

One relay with one core, on a shared and noisy machine; single runs. In the CPU case, 700 live viewers are joined by 1,500 replay viewers
of an 8 Mbit/s match, and then by 300 more live viewers. In the uplink case the relay has 1 Gbit/s and no flag says so, with 100 live, 500
replay and 100 more live viewers. Both demand far more than is left. No admitted live viewer missed a frame in any run.

| Variant, each added to the previous | CPU: live p99 age of early, late viewers | Live viewers refused | Uplink: worst stall of the first 50 replay viewers |
|---|---|---|---|
| No replays | 47, 61 ms | 0 | |
| Pace at a nominal 0.8 ns per byte, and refuse by the pacer's backlog | 86, 99 ms; first frames up to 2.6 s | 0 | 9.3 s |
| Refuse by the least measured wait in 250 ms, newcomers first | 219, 288 ms | 22 | 8.7 s |
| Measure the cost per byte, abort a response that waits 1 s, and retry every 2 s instead of 250 ms | 122, 135 ms; in a second run 220, 330 ms | 0 | 2.1 s |
| Fill the CPU to 0.7 instead of 0.8 (not kept) | 161, 196 ms; 198, 156 ms | 0 | |

The three changes of the fourth row were not measured separately, and the noise exceeds most differences in age.

The CPU case is not solved. In the last run no segment was served, and live frames were still late by 198 ms. That points to the handshakes and
refusals. A relay cannot tell a replay's handshake from a live viewer's, and its admission queue lets handshakes delay live frames by up to 240 ms.

## Speed

Replay viewers per busy core, in three alternating runs of 1,000 viewers each:

| Variant | Relay | nginx |
|---|---|---|
| Nominal cost | 1,754 / 1,686 / 2,110 | 1,302 / 1,266 / 1,391 |
| Measured cost | 1,721 / 1,506 / 1,799 | 1,754 / 1,314 / 1,333 |

The true cost also lowers the pace, and the p99 seek rose from 9-42 ms to 41-287 ms. In `replay_audience` it rose from 109 ms to 133-149 ms.

## Wrong guesses

- A byte cost 1.6 ns here, not 0.8: 53% in system calls, 25% in AES-GCM and 8% in copies. So the queue formed in the Go scheduler, the pacer saw no
  backlog, and nobody was refused. The CPU model also charged the difference to live viewers. Replays now time their own encryption and system calls.
- Refusing is not free. With quick retries, the live figures were worse than without refusals.
