# Resetting or keeping a stalled connection

Status: current. Package: `internal/stream/scheduler`.

Bytes in the kernel's send buffer cannot be withdrawn except by a reset. If the connection is kept, they arrive late after an
outage. A reset costs the viewer a handshake and slow start.

The comparison used the `outages` link of `scenarios/kernel_links.yaml` (real TBF queues, 2.5 s outages), 20 viewers, 50 s
and seeds 1 / 2 / 3. "Keep" is the product with the reset in `enforceFrameDeadline` replaced by forgetting the marks.

| Loss | Policy | Stale arrivals, % | Base efficiency | Reconnections |
|---|---|---|---|---|
| 0 | Reset | 1.0 / 0.7 / 1.3 | 0.83 / 0.83 / 0.81 | 5 / 4 / 6 |
| 0 | Keep | 1.1 / 0.8 / 1.3 | 0.82 / 0.82 / 0.81 | 2 / 1 / 3 |
| 3% | Reset | 0.9 / 0.4 / 0.8 | 0.61 / 0.65 / 0.65 | 41 / 43 / 40 |
| 3% | Keep | 1.2 / 1.3 / 1.8 | 0.68 / 0.71 / 0.70 | 14 / 7 / 6 |

The guess that a reset always helps was wrong: at 3% loss it costs 4 to 7 points. It stays, because it halves stale arrivals
there, and because a kept connection transmits expired frames, which breaks the 2 s promise.

## When to reset

- The kernel is asked (`SIOCOUTQ`, `TCP_INFO`), not the viewer, so a false Ack cannot pin memory. Each session keeps 16 marks of
  deadline and output offset, and measures when the oldest is due: once in 2 s for a fast viewer.
- At first all frames within 133 ms shared a mark. On real TCP a weak viewer's newest bytes wait for the congestion window, so
  a connection could be reset for a frame that had already left. Old frames now get their own marks.
- `TCP_NOTSENT_LOWAT` bounds each socket. `SO_SNDBUF` would also cap fast viewers with a long round trip.

In `scenarios/slow_sockets.yaml`, 3,000 slow sockets beside 5,000 fast ones peaked at 47 MiB of socket memory and 220 MiB of RSS.

## Only unsent bytes count

The relay later also reset a connection for bytes that waited for a retransmission, or whose link had stopped. With 40 viewers
per group of `phone_networks.yaml`, dropping both rules together with the [rewrite](scheduler-rewrite.md) lowered the reconnections
from 229 to 2 at 3% loss, from 158 to 3 at 1%, and from 116 to 19 with outages. Stale arrivals rose from 0.4-0.6% to 1.0-2.2%,
until the window omitted selectively acknowledged bytes.
