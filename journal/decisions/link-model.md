# The simulated link, and checking it against the kernel

Status: current. Package: `internal/testing/bench/link`.

Every figure about weak viewers depends on the link model. It has to push back on the relay as a real link does, and cost
little enough for thousands of viewers per process.

## Where to shape

| Option | Outcome |
|---|---|
| Limit the rate of reads | Rejected on paper. It has no RTT, and its queue is whatever the kernel's buffers happen to be |
| A kernel queue per viewer | Needs a device per viewer and, without netem, two system calls per packet. Kept as the check |
| Read while a simulated queue has room, and deliver at the computed time | Chosen |

The receive buffer counts as part of the queue. At first it was half of it. `ss` then showed senders limited by the receive
window for up to 44% of their busy time, so the effective queue was shorter than configured. The buffer now holds 25 ms at
the mean rate, and at least 24 KiB. With links down to 64 kbit/s, `nstat` showed no segment dropped or pruned by a receiver.

On Linux 6.18 hosts, about 0.5% of the connections with a 24 KiB buffer and 4.9 kB segments stalled for 200 ms at a time
([scale.md](scale.md)). A small buffer now holds 13 segments. Smaller segments alone would have multiplied the packets of
the scaled runs by up to 2.6, and a larger buffer alone would have doubled a 50 ms queue. So the buffer grows only on links with
16 times the bitrate, which have no lasting backlog.

## The check

`scenarios/kernel_links.yaml` runs the same 75 viewers per link on the model and on TBF queues. Cells are the larger
difference of base and frame efficiency, in points; the kernel was never better by more than 0.1. The scheduler changed
between rows, so each row is its own comparison. One run each.

| State | `above_base` | `below_base` | `varying` | `outages` |
|---|---|---|---|---|
| First run, bbr | 8.1 | 7.8 | 11.2 | 9.6 |
| TBF rates include IP and TCP headers | 4.6 | 3.6 | 11.6 | 11.1 |
| TBF splits offloaded packets | 2.9 | 6.2 | 3.1 | 3.8 |
| The relay moves lossless weak viewers to cubic | 0.1 | 2.4 | 0.9 | 4.8 |

- The model counts TCP payload and TBF counts IP packets, which are 3.6% larger. Charging the model for headers would have
  moved the scenarios' class limits, so the kernel link gets the higher rate.
- The second row had a p99 frame age of 7 s on a link without outages, and 55 reconnections. Congestion control was the
  wrong guess: cubic looked the same. The bucket shrinks with the rate, so a two-segment packet queued at a high rate could
  never leave at a low one. A peak bucket of one MTU makes TBF split such packets.
- The third row's 6.2 points were the product's ([congestion-control.md](congestion-control.md)).
- A lossy run was invalid because 600 goroutines wrote to one TUN file through its lock, and 1.2% of the packets were over
  50 ms late. They now write to the descriptor.

## What the model does not show

- Slow start. On kernel links, fast viewers with an RTT of 235 to 345 ms lost frames in their first seconds, and none in
  the model. After the scheduler learned to distrust early rate samples, the last run above still had 61 missed frames among
  25 such viewers, so that scenario failed on `fast_frame_loss`.
- Outages cost more on real TCP: 23 reconnections against none, and a longest freeze of 8.6 s against 6.1 s.
- In one 30 s run with bbr and 15 to 20 viewers per link, the model was optimistic by 12 points for a 100 ms queue, where
  TBF drops packets, and by 6 to 9 points on links of 64 to 800 kbit/s.

## A model of TCP for virtual time

`internal/testing/tcplink` has packets, a tail-drop queue, random loss, selective acknowledgements, probes and timeouts, and bbr or cubic.
Its parameters are Linux's; none was fitted. Cells are frame efficiency in the model / on kernel links, for 40 viewers of `phone_networks.yaml`.
The model has three streams, and the kernel one run.

| Scheduler | `policed` | `below_base` | `above_base`, 1% | `varying`, 1% | `varying`, 3% | `outages`, 1% |
|---|---|---|---|---|---|---|
| `8af61b8` (in the model without its loss reports, cubic and client moves) | 0.70 / 0.68 | 0.69 / 0.74 | 0.81 / 0.81 | 0.64 / 0.63 | 0.57 / 0.53 | 0.70 / 0.71 |
| The rewrite, at `fca818f` (75 kernel links) | 0.70 / 0.66 | 0.70 / 0.70 | 0.87 / 0.88 | 0.72 / 0.72 | 0.66 / 0.65 | 0.78 / 0.77 |

Of 14 groups of fast viewers with large keyframes, loss or short queues, the same four lost frames in both. The model is optimistic
about stale arrivals, by a factor of 1.5 to 2 in the second row, and up to 5 with larger windows.
