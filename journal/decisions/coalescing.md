# Frames per write against latency

Status: partly superseded by [a planned write schedule, and what limits a relay core](write-schedule.md). Package: `internal/stream/fanout`.

The order of service that this entry chose was later replaced by a [planned write schedule](write-schedule.md).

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

Three frames in every write are out of reach within 100 ms. They need a wait of 67 ms, the keyframe of the largest match adds
about 25 ms to everybody's, and a garbage collection or a second keyframe adds more. So the tail ends the search, well before
any frame is lost.

## The order of service

Real trials vary too much to compare orders, so a throwaway queue model did: 20 Zipf matches, 11 µs per write, 0.52 ns per
byte and 6 µs per acknowledgement. Cells are its viewers per core at a p99 of 100 ms, for four seeds.

| Order | Fast audience | Mixed audience |
|---|---|---|
| First in, first out | 2,656 / 2,717 / 2,731 / 2,758 | 2,676 / 2,847 / 2,908 / 2,875 |
| A fast viewer's acknowledgement does not enqueue it | 2,649 / 2,717 / 2,738 / 2,792 | 2,683 / 2,833 / 2,881 / 2,888 |
| That, and round robin | 2,621 / 2,710 / 2,751 / 2,792 | |
| That, and a match's viewers spread over 20 ms | 2,649 / 2,785 / 2,772 / 2,826 | |
| Weak viewers wait up to 150 ms while live ones wait over 70 ms | As the first row | 2,956 / 3,148 / 3,168 / 3,216 |

A threshold of 40 ms gained less, because live viewers then stay at two frames per write. Real trials at 5,200 mixed viewers did not
confirm the model's 10%: p99 was 138 / 81 / 142 ms with the rule and 146 / 88 / 100 without. Weak viewers' base efficiency was
0.838 / 0.851 / 0.833 against 0.848 / 0.855 / 0.855, and the two slow runs with the rule had refusals. So it was removed.
