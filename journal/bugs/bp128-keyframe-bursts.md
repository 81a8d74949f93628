# BP128: admission ignored that keyframes leave at once

**Found by** an independent model tester. With keyframes of 500 kB every 10 s, a relay within `--max-egress-mbps` froze its first viewers for up to 11 s.

**Cause.** A reservation had only the mean rate.

**Fix.** Each viewer of the match with the largest burst [reserves](../decisions/peak-reservations.md) the rate at which the largest recent keyframe leaves within 1 s. With 0.8 s, the relay admitted 28 viewers, and with 1 s 35. Neither run lost a frame.

**Test.** `TestOnlyTheMatchWithTheLargestBurstReservesIt`.

**Cost.** That relay holds 35 viewers instead of 57. A match whose keyframes are smaller than one second of its stream is not affected.
