# Making `wide_tree` tolerate a slower machine

Status: current. Package: `internal/testing/bench/runner`.

After [origin-cost.md](origin-cost.md), `wide_tree` took 28 of 32 cores. On a slow day the simulated viewers fell behind, and the
run was invalid. The aim was 22 cores. **That was missed:** it takes 24 to 27 when it has 32. Confined to 26 it is invalid.

The machine is a virtual AMD EPYC. Other work, at a lower priority, used about 1 to 3 cores during the runs.

## Where the time goes

The first guess was that a lightly loaded relay wastes its time on wake-ups, timers and heartbeats. `perf record -a -g` refuted
that. Of the relays' 10.3 cores:

| `sendto` | Scheduler and TLS for frames | Reading acknowledgements | Go scheduler and `sysmon` | Upstream links | Ticks | Membership |
|---|---|---|---|---|---|---|
| 5.0 | 1.4 | 1.1 | 1.2 | 0.7 | 0.2 | 0.1 |

The profile of every role is flat, and its samples are in the functions that first touch an object, which points to cache misses.
The machine has no performance counters to confirm that. A dependent load from 256 MiB takes 250 ns, or 190 with huge pages.
Moving a cache line between two cores takes 55 to 85 ns for some pairs and about 250 for others. About 13 cores are the kernel's
socket code, whose misses a program cannot prefetch.

## Each change by itself

The machine's speed drifts between runs by as much as most changes gain. So where possible, a change was applied to half of
the processes of one run, or switched every few seconds. "Small" is `many_encoders` with 1,000 matches and one origin on
six cores, in two rounds that alternated all builds. Its noise is about 10%.

| Change | Kind | Method | Cores without | Cores with |
|---|---|---|---|---|
| Viewers prefetch their state | Harness | Half of the workers | 3.90 / 3.89 | 3.15 / 3.18 |
| Huge pages for the existing heap, relays | Product | Half of the relays | 5.20 | 4.89 |
| The same, per encoder worker | Harness | Half of the workers | 0.203 | 0.193 |
| A raw system call for the loops' yield | Product | `sysmon` in two profiles | 0.51 | 0.34 |
| Merged `Saved`, origin | Product | Small | 1.54 / 1.64 | 1.10 / 1.33 |
| The same, encoders | | Small | 1.62 / 1.72 | 1.23 / 1.53 |
| The origin prefetches an encoder's state | Product | Small | 1.10 / 1.33 | 1.19 / 1.29 |
| The same, reading only | | Two profiles | 1.40 | 1.26 |
| One goroutine for a worker's frames, encoders | Harness | Small | 1.46 / 1.54 | 1.42 / 1.36 |

The last two changes are within the noise of their runs. The relays' own prefetching is in [event-loops.md](event-loops.md).

- **Merged `Saved`** was rejected once ([scale.md](scale.md)), when goroutine wake-ups hid its gain. It now leaves in the visit that reads
  every second frame, while the socket is in the cache. It raised the small run's p99 save latency from 61 / 63 ms to 100 / 86, so it
  applies only above 500 active encoders. In `wide_tree` that p99 was 149 / 253 ms before, and is 109 / 132.
- **Huge pages** used to start 8 to 12 MiB into the heap, so a small relay had none. The median relay's RSS rose from 46.2 to 48.5 MiB.
  Repeating the test found an older fault: on 32 cores, a collection made the whole marked block resident in 42 of 500
  starts. With collections suspended it did in none.
- **The single goroutine** was wrongly suspected of encoder stalls while 1,100 matches start on six cores. They made 4 of 6 runs
  invalid without it, and 2 of 6 with it and an exemption for first frames. The exemption was removed again.
- **The yield's** ordinary `write` restarted `sysmon`. The relays' context switches fell from 69,000 to 47,000 per second.

## Priorities

The savings alone did not make the run valid on 26 cores: polls were over 100 ms apart for 6 to 14% of the time, and p99 was 151 ms.
The kernel shares a full machine by thread. The viewers have 32 of about 200 busy threads and need a quarter of the CPU. When they
read late, all frames in a receive buffer get the time of the last, so the measured age follows their lag.

One run on 26 cores, without faults, changed the nice values every 4 s, for three rounds. Poll intervals are weighted by time.

| Lower priority | p99 age of `ranked_fast`, ms | p99 poll interval, ms |
|---|---|---|
| None | 86 / 123 / 93 | 93 / 139 / 105 |
| Relays +5 (chosen) | 80 / 76 / 65 | 47 / 55 / 47 |
| Archive nodes, coordinators, unwatched encoders and harness +8 | 106 / 142 / 108 | 111 / 181 / 138 |
| Those +8 and viewers +4 | 173 / 158 / 228 | 194 / 215 / 260 |
| All but origins and watched encoders +8 | 174 / 171 / 72 | 194 / 206 / 88 |

Deferring the background work was expected to be best. It did not help, and one of those phases stalled an encoder for 580 ms.
A relay that waits sends more frames per write, which lowers both its cost and the viewers', and its wait counts as frame
age. No validity limit changed. The report has `hosts.NAME.relay_nice_increment`.

It does not rescue a machine that is far too small. A quarter of the scenario on six cores was invalid at +0, +5 and +15, with a p99 of 220,
348 and 1,311 ms.

## Rejected

| Attempt | Result |
|---|---|
| Each relay and encoder worker pinned to one core | 28.1 / 28.3 / 28.9 cores against 27.9 / 28.5 / 28.7, alternating within one run |
| `SCHED_BATCH` for all processes | 27.2 / 27.8 in that run, but relays waited half as long again for a core |
| 2 ms of timer slack for all processes | 26.9 / 26.9 in that run. It would change the timers of the product under test |
| Each relay on the core of the loop with most of its viewers | Relays and viewers took 3.20 / 3.53 cores, against 3.18 / 3.41 on another core and 3.24 / 3.34 unpinned (a fifth of the scenario on six cores). During that run's joins, before any pinning, fast viewers missed 224 frames; the cause was not found |
| Archive flushes every 12 ms, not 4, at 1,000 matches per link | Archive nodes took 1.13 / 1.10 cores against 1.19 / 1.26, but the archive benchmark's p99 was 22 to 23 ms, against 12 to 15 on record |
| Prefetching TLS state in the publisher | 0.186 cores per worker against 0.190 |
| Encoder workers poll every 8 ms, not 4 | 1.23 / 1.24 cores against 1.33 / 1.35, but twice the error in save latency |

## Every run of the unchanged scenario

Cores are from `/proc`, over 5 s. None of these runs had a violation, and all passed. Later builds include unrelated changes, and the
longer archive flush interval that was then removed.

| Build | Cores available | Cores used | p99 age of `ranked_fast`, ms | p99 poll interval, ms |
|---|---|---|---|---|
| Before | 32 | 26.3, and 28.3 in its profile | 77 | 31 |
| Before | 32 | 28.3 / 28.7 | 77 | 29 |
| The savings | 32 | 25.8 | 54 | 18 |
| With the priority | 32 | 26.6 | 38 | 10 |
| The same, 3 minutes after the second row | 32 | 24.3 / 26.0 | 65 | 13 |
| The same | 26 | | 83 / 78 | 20 / 21 |
| Final, without the longer flush interval | 32 | | 55 | 12 |

Those builds prefetch with an assembly instruction. A later build with all prefetching disabled was invalid in its one run on 26
cores: p99 was 163 ms and the worst freeze 1,111 ms, with no violation. It had no control run, so the machine's drift may be part of that.
It passed its one run on 32 cores, with a p99 of 84 ms.

The assembly was removed, because the system is written in Go. With plain reads in its place, the scenario passed on 32 cores at 77 ms, and
was invalid twice on 26, at 142 and 148 ms. Directly before the second of those, a build with the assembly and the longer flush interval
passed there at 88 ms. So the loss is in the code, but which change caused it was not isolated.

At `8ecc52f` on 32 cores, one of three runs passed. So the scenario still does not tolerate a slow day.

## What is left

Only fewer packets would save much more. Viewers' acknowledgements cost about 2.6 cores at both ends together, and their TCP
acknowledgements 1.1. Both belong to the behavior under test.
