# What the capacity benchmark measures

Status: current. Package: `internal/testing/bench/capacity`.

## Problem

The benchmark at `3c65ee8` gave a wrong headline, for three reasons.

| Fault | How it showed |
|---|---|
| Nchan ran with Nagle's algorithm, which had saved it 2% of its CPU on loopback | With real round trips, at 1,050 viewers per core, its p99 frame age was 98 / 145 / 65 ms, and 26 / 84 / 61 with `tcp_nodelay on`. The ratio fell from 1.9 to 1.66 |
| Viewers joined at 600 per second and core, and the measurement began 2 s later | In five mixed trials, every frame older than 95 ms was in the first 8 s of the measurement. With arrivals over 30 s, a core held 1,300 mixed viewers instead of 620 |
| It had one relay and no fault | An operator provisions for the loss of a relay, and for uneven placement |

## Design

The benchmark no longer has a workload or criteria of its own. It scales a scenario file, and a trial passes if that scenario passes.
Nchan's trial produces an ordinary shard, so the same code judges both servers. `--mixed` and `--no-standby` became scenario files.

A trial of `main_job` takes 70 s, so the number of trials matters. From a guess within 5%, a search takes four: a pass, a failure,
their midpoint and the repeated failure. The systems alternate after every trial rather than every search, because a search
now takes five minutes and the host's speed changes within one.

Joins are a separate search. Counting the CPU time of a join was rejected, because a lightly loaded core spends it on wake-ups: 200
joins per second kept a core 60% busy, and the same core served 1,000.

## Nchan's best settings

One core of three 8-core machines, at 700, 800 and 900 viewers, so nine trials per row. The rows alternated.

| Settings | Median p99 frame age, ms | Trials within 100 ms | Mean µs per viewer-frame |
|---|---|---|---|
| `tcp_nodelay off` | 122 | 3 | 39.4 |
| `tcp_nodelay on` | 73 | 8 | 36.3 |
| That, with `multi_accept`, `epoll_events 4096`, `timer_resolution 10ms` and no tickets | 78 | 7 | 36.0 |
| That, with `ssl_buffer_size 128k`, `postpone_output 0`, X25519 and no tickets instead (chosen) | 45 | 7 | 35.4 |

The last three rows are within the noise. The last is the best on average, at twice the memory.

## What the searches took

On a host whose speed changed, a search took up to 17 trials, because a repeated failure that passes starts it again. Its later trials then ran after the other
systems had finished, so they no longer alternated. That raised Nchan from 1,030 to 1,250 in one search, and `3c65ee8` from 1,240 to 1,690 in another.

The load generator is not the limit at these counts. With 5,800 viewers on four relays of two cores, it left 7.6 of 32 cores idle, and its p99 lag was 5 ms.
