# The cost of a small frame between encoder and archive

Status: current. Package: `internal/origin`.

`wide_tree` saturated the 32-core virtual machine. `perf record -a -g` over 4 s of the run gave this budget, with about
250 runnable threads:

| Relays | Simulated viewers | Origins | Encoders | Archives | Harness | Coordinators |
|---|---|---|---|---|---|---|
| 10.9 cores | 6.8 | 5.7 | 3.9 | 1.8 | 0.5 | 0.3 |

The origins spent 95 µs on each frame of about 600 bytes. The roofline is the kernel's time for one read and one write of
`Saved`, 21 µs on loopback, where the sender also runs the receiver's TCP code. The rest was a reader and a writer goroutine
per connection, each woken for each frame, and cache misses on their stacks, buffers and deadline timers.

## Each change by itself

`scenarios/many_encoders.yaml` has 60,000 frames per second and no viewers. The figures are cores, from `/proc` over 3 to 4 s,
in three rounds that alternated all builds. Each row adds to the one above. Other work used up to 11 cores meanwhile.

| Change | Kind | Two origins | Encoders | Archives | Harness |
|---|---|---|---|---|---|
| Before | | 9.35 / 9.25 / 8.25 | 5.49 / 5.52 / 5.11 | 1.87 / 1.98 / 1.91 | 0.54 / 0.56 / 0.50 |
| Direct writes, raw system calls | Product | 9.22 / 8.21 / 7.79 | 6.25 / 4.85 / 4.87 | 2.03 / 2.00 / 1.89 | 0.58 / 0.48 / 0.49 |
| One polled loop for all encoders | Product | 5.16 / 4.95 / 4.68 | 6.20 / 5.74 / 5.79 | 2.25 / 2.19 / 2.11 | 0.67 / 0.65 / 0.63 |
| Batched encoder log | Harness | 5.08 / 4.76 / 4.91 | 6.05 / 5.71 / 5.70 | 2.14 / 2.21 / 2.15 | 0.50 / 0.49 / 0.50 |
| Encoder processes poll every 4 ms | Harness | 4.22 / 4.65 / 4.41 | 3.60 / 3.86 / 3.77 | 2.26 / 2.27 / 2.16 | 0.41 / 0.42 / 0.40 |

The product's gain is 45% of the origins' CPU time. The last row is no product gain: it removes wake-ups that loopback charged
to the origin, and makes each of 16 processes send about 15 frames at once. The publisher library itself is no cheaper.

- **Direct writes.** A sender writes to the non-blocking socket itself. A goroutine exists only while the kernel refuses bytes.
  This was expected to be the large gain, and gave 1 to 11%: the wake-ups moved to the readers.
- **Raw system calls.** Go's `sysmon` thread took 1.0 of the relays' 10.9 cores. An ordinary system call after an idle period
  restarts its 20 µs polling. With raw calls on relay links, membership heartbeats and in the fan-out loop it took 0.67.
- **The loop.** No thread waits on the encoders' epoll instance, so a frame wakes nobody. An idle loop arms a one-shot
  notification in its place. In `busy_origin` the origin fell from 4.2 to 3.0 and 3.1 cores, and the median frame age rose from
  2.6 ms to 5.3 and 3.4 ms. The p99 was 40 ms before, and 93 and 18 ms after, with 0.8 to 3 cores stolen by the host.
  A later pair without that gave 3.85 against 2.92 cores, a median age of 1.3 against 2.9 ms, a p99 of 8.6 against 9.8 ms, and
  a p99 save latency of 15 against 19 ms, of which the harness's polling adds up to 4. Both builds failed a pair in which
  other work shared the relays' pinned cores.
  With 60 matches there is little to batch: 1.33 cores before, 1.25 after.
- **The encoder log** still holds each frame before it is sent. Batching did nothing for the encoders until they polled,
  because each event had its own wake-up.
- **Polling** keeps the real client library. The process sleeps without releasing its only Go processor, so that no thread is
  in `epoll_wait`.

A wrong guess throughout was that work costs the same on an idle and on a full machine. Waking an idle virtual CPU is expensive: the old
origins needed 9 cores without viewers and 5.7 on the saturated machine. Freed cores are partly spent again on wake-ups
and on smaller batches.

## Workers

The first loop forked workers for a long pass, joined them at its end, and read up to 128 KiB per connection. With `GOMAXPROCS=4`
on the full machine, its origins fell behind and encoders timed out after 4 s of silence. A backlog on 2,000 connections makes such a
pass last seconds, and heartbeats leave only during visits. Now no worker waits for another, and a pass shares 8 MiB.
That did not rescue an origin which got 0.75 cores for 1,000 matches: it still collapsed, which led to [admission](origin-admission.md).

With `GOMAXPROCS=4`, killing one origin moves 1,000 encoders and their resends to the other:

| Build | p99 save latency, 1 s before to 4 s after | To 8 s after |
|---|---|---|
| Goroutines per connection | 284 / 256 ms | 166 ms |
| Fork and join | | 202 ms |
| Independent workers, 8 MiB per pass (chosen) | 161 / 200 ms | 297 ms |
| The same with 2 MiB, at least 2 KiB per visit | 317 / 333 ms | |

## Rejected

One run each, on `wide_tree` or a shortened copy.

| Attempt | Result |
|---|---|
| Relays share 16 cores, everything else the other 16 | 24.4 cores in place of 28.1, but one half saturated: p99 frame age 174 ms against 104, and invalid |
| `GOMAXPROCS=4` for origins, archives and coordinators | 163 ms against 92. The kernel shares a full machine by thread |
| The same, and each relay pinned to one core | Collapse, with about 8 cores taken by other work |
| `GOGC=400` and huge pages in encoder processes | 3.84 cores against 4.02 in `many_encoders`, within the noise |

## Every full run of `wide_tree`

The later builds also have the changes of [reconnection-storm.md](reconnection-storm.md) to the relays and the simulated viewers.

| Build | Cores used by other work | Valid | p99 frame age of `ranked_fast` | Violations |
|---|---|---|---|---|
| Before | About 0.6 | No | 369 ms | 917 |
| The changes above, with fork and join | 1 to 2 | Yes / yes | 106 / 104 ms | 0 / 0 |
| Later builds | Up to 4 to 9 | No, five times | 394 / 1,188 / 152 / 189 / 142 ms | 7 / 29,832 / 0 / 1 / 0 |
| The last of those | About 1 or less | Yes, three times | 42 / 42 / 51 ms | 0 / 0 / 0 |

Three of the invalid runs had 7, 6 and 1 `late` frames; the examples were at most 59 ms late. The scenario takes 28 of the 32
cores, so it needs the machine to itself.

## What is left

In `wide_tree` the origins now take 55 to 65 µs per frame, of which about 15 are the read and the write. The rest is spread over TLS,
the ring, the replicator, the garbage collector, the 50 ms tick and the relays' subscriptions. The
harness's monitor takes 0.2 cores and all membership heartbeats 0.08 at the relays, so neither was changed.

[wide-tree.md](wide-tree.md) continues from here.
