# Frames per write against latency

A write costs about 10 µs and a mean frame's bytes about 4 µs, so capacity depends on frames per write. Each extra
frame delays the first by 33 ms. The method is that of [event-loops.md](event-loops.md).

| Policy, 2,000 viewers | µs per viewer-frame | p50, ms | p99, ms |
|---|---|---|---|
| Write when the loop is free | 22.5 / 20.6 / 23.6 | 7 / 4 / 5 | 56 / 21 / 42 |
| `--coalesce-delay 35ms` (2 frames) | 15.9 / 14.4 / 16.1 | 34 / 32 / 31 | 65 / 62 / 61 |
| `--coalesce-delay 68ms` (3 frames) | 14.5 / 12.7 / 14.1 | 44 / 44 / 44 | 90 / 88 / 92 |

The plan was a controller that raises the delay with the load. It proved unnecessary. A viewer enters a FIFO queue with
its first unsent frame and is written everything that it lacks when its turn comes. The wait grows until the writes are
large enough to keep up, and no further:

| Viewers, no fixed delay | 1,290 | 3,000 | 4,500 | 4,980 | 5,510 |
|---|---|---|---|---|---|
| µs per viewer-frame | 24.3 | 18.5 | 14.7 | 13.3 | 12.0 |
| p50 / p99, ms | 2 / 11 | 10 / 69 | 30 / 83 | 32 / 81 | 38 / 102 |

That is the default. Its price is that CPU use says little about load ([admission.md](admission.md)). The fixed delay
stays as a switch.

Three frames per write are out of reach within 100 ms. They need a wait of 67 ms, the keyframe of the largest match adds
about 25 ms to everybody's, and a garbage collection or a second keyframe adds more. So the tail ends the search at
fewer than two frames per write on average, well before any frame is lost.
