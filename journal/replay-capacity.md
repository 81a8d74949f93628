# Giving replays only the remainder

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
| Measure the cost per byte, abort a response that waits 1 s, and retry every 2 s instead of 250 ms | 122, 135 ms | 0 | 2.1 s |

The three changes of the last row were not measured separately.

## Wrong guesses

- A byte cost 1.6 ns here, not 0.8: 53% in system calls, 25% in AES-GCM and 8% in copies. So the queue formed in the Go scheduler, the pacer saw no
  backlog, and nobody was refused. The CPU model also charged the difference to live viewers. Replays now time their own encryption and system calls.
- Refusing is not free. With quick retries it made the live figures worse than not refusing.
