# Backpressure from acknowledgements or from the kernel

Status: current. Package: `internal/stream/scheduler`.

## Problem

Acknowledgements cost a read and a decryption, 4 times a second for a fast viewer and 12 for a weak one. The kernel's
count of bytes acknowledged by TCP needs nothing from the client, but it stops at the first device that terminates TCP.

## Options

Both ran the same scheduler on virtual time (`BenchmarkLinks`, with and without `-kernel-feedback`; five streams of 70 s,
100 viewers per group). The kernel variant learns at once when the link's queue accepts a chunk, as behind a proxy or in
front of a browser's buffers. It was not built on real sockets, and on a path without such a buffer it would see
nearly what acknowledgements see.

Cells are base efficiency, stale arrivals, and late frames per run.

| Link | Acknowledgements | Kernel signal |
|---|---|---|
| `above_base` | 1.00, 0%, 0 | 0.97, 2.2%, 3,143 |
| `below_base` | 0.91, 0%, 0 | 0.19, 73%, 43,410 |
| `varying` | 0.87, 0.14%, 0 | 0.58, 26%, 12,620 |
| `outages` | 0.88, 0.83%, 0 | 0.79, 10%, 3,215 |

## Choice

Acknowledgements. The kernel cannot see a queue of 0.5 to 1 s beyond it, and the scheduler spends the whole 2 s. The
kernel's queue is still read for another purpose: to reset a connection that holds bytes of an expired frame.

| Interval | Result | Decision |
|---|---|---|
| 60 ms instead of 80 for weak viewers | 0.1 points more on `below_base`, 0.4 on `varying` | 80 ms |
| 500 ms instead of 250 for fast viewers | 4% less CPU on a full relay | 250 ms: a link that collapses would otherwise be sent over 1 s of frames |

Each acknowledgement carries the viewer's receive time. With a driver that runs every 100 ms and reads fast viewers
every 200 ms, no frame was late and weak viewers lost 3 points at most in base efficiency.
