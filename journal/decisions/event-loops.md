# Event loops or goroutines

Status: current. Package: `internal/stream/fanout`.

A relay's cost is per write and per byte, and both drivers ran the same session code, so they could be compared directly.
Unless stated otherwise, figures are from `tuvalo-bench capacity --viewers N` on 2 pinned cores of a 32-core AMD EPYC
(family 25) virtual machine, three runs each. Speed varied by 10% or more between runs.

| Driver | 2,000 viewers: µs per viewer-frame | RSS, MiB | 4,000 viewers: p99, ms |
|---|---|---|---|
| epoll | 22.5 / 20.6 / 23.6 | 116-118 | 51 / 72 / 51 |
| goroutine | 28.7 / 27.2 / 24.6 | 138-142 | 343 / 399 / 1,260 |

Loops won. Their queue also gives priorities and a direct measure of load. Goroutines stayed for macOS at first.
But that driver had none of the order of work, so it needed its own tests and a flag. The loops need only a poller that does not wait,
and a kqueue with `EV_CLEAR` is one. Removing the driver took 144 lines from the live path, and the kqueue added 79 to
`rawsocket`. The kqueue code is compiled and has never run.

## Single changes

Separate runs could not resolve small gains. So one run gave each session a random combination of variants and
summed the run time by variant. Cells are µs per viewer-frame at 4,000 viewers.

| Change | Without | With | Kept |
|---|---|---|---|
| Raw `sendto` and `recvfrom` for `write` and `read` | 16.05 / 16.10 / 16.15 | 15.61 / 15.62 / 15.63 | Yes, 3%. One run at 2,000 viewers showed no gain |
| Read a live viewer's Ack only with its next write | 15.84 / 15.88 / 15.87 | 15.82 / 15.84 / 15.90 | No. The guess was fewer cache misses, but on a busy loop the session is queued anyway |
| Acks every 500 ms for 250 ms | 16.13 / 16.25 / 16.18 | 15.52 / 15.47 / 15.60 | No. A fast link that collapses would be sent over 1 s of frames |

**Yielding through the network poller.** With every loop busy, `runtime.Gosched` leaves incoming frames to the runtime's
10 ms background poll. A loop now waits on an eventfd that it has just signaled. When all loops did so, CPU use fell from 100%
to 94-98%; with one at a time it is 99%. The gain is within the noise: at 5,000 viewers p50 is 34 / 32 / 33 ms against
35 / 43 / 34, and p99 86 / 76 / 100 against 79 / 106 / 78.

**Huge pages for the heap** changed nothing measurable, in runs that were overloaded. They were later adopted for
[reconnection storms](reconnection-storm.md). With those changes, 5,000 viewers have a p99 of 84 / 77 / 92 ms against
104 / 115 / 70 before, which is within the noise.

**Lightly loaded relays.** With 125 viewers on each of 120 relays, the runtime's monitor thread was 9% of a profile: every
ordinary system call after an idle period wakes it, and it then polls every 20 µs. A timer slack of 1 ms would slow it down,
but `syscall.AllThreadsSyscall` is not available in a build that links cgo. The loops' polls and socket queries are now raw
calls, as are upstream reads. Together with the other changes of that time, the relays went from 13.3 / 13.2 to 11.0 / 11.1
cores (11.8 and 11.4 in a round that the host disturbed). The send system call was 45% of the same profile.

**Garbage collection.** With one seed, `GOGC=50` saved 23 MiB at no cost and became the default. Three seeds at 5,200
viewers reversed that. The rings are most of the steady allocation, so reusing their buffers should gain the last row's latency
without its memory. It was built later (below).

| `GOGC` | p99, ms | RSS, MiB |
|---|---|---|
| 50 | 182 / 115 / 238 | 145-157 |
| 100 | 97 / 155 / 118 | 165-177 |
| 800 | 86 / 99 / 114 | 322-333 |

**Pacing.** With a mixed audience, bbr's pacing timers were about 8% of a profile. At 4,600 mixed viewers:

| Congestion control | p50, ms | p99, ms |
|---|---|---|
| bbr | 53 / 52 / 54 | 137 / 128 / 145, with refusals |
| bbr, then cubic for lossless weak viewers | 53 / 55 / 53 | 166 / 141 / 143, with refusals |
| cubic | 29 / 32 / 29 | 74 / 119 / 88 |
| cubic within an RTT of 10 ms, else as in the second row (family 26, shared machine) | 40 / 33 / 32 | 113 / 114 / 105 |

Changing to cubic later recovers nothing, presumably because the socket keeps pacing. Starting everybody on cubic
(`experiments/fanout` at `8af61b8`) cost distant fast viewers 54 frames at 1% loss where bbr lost none. So only short paths start on
cubic. Every simulated link is such a path, so the benchmarks omit a cost that distant viewers have.

## Towards 3,100 viewers per core

A trace of every run at 5,400 viewers showed four causes of the tail. These runs were on a busy family 26 machine.

| Cause | Change | Its own effect |
|---|---|---|
| The first access to each session and its TLS state misses the cache | Prefetch instructions in assembly | 31.9 to 30.1 µs per run, alternating within one trial. Not kept: the system is written in Go |
| The same | Independent plain reads (`internal/prefetch`) | 30.6 to 29.1 and 29.4 to 28.2 µs on the two loops, with 1 to 2% fewer bytes per run |
| Collections take 12 to 24 ms of CPU at 4,000 viewers | Rings reuse the buffers of evicted frames | One every 6.5 s before, and none in the last 30 s of the run after |
| A keyframe and two frames can exceed `maxWriteSize`, and the rest waited a second round | A live viewer continues at once | At 8 Mbit/s, p99 101 / 49 ms against 108 / 96, and p99.9 133 / 67 against 179 / 152 |
| One core was 12% slower, and its viewers waited 87 ms against 68 | A loop takes batches from an older queue | None shown: at 5,000 viewers, p99 119 / 108 / 77 ms against 105 / 104 / 91. Kept for unequal cores, which these runs did not control |

All four changes, with the assembly, alternating with `5f04de5` on family 25: at 6,000 viewers p99 was 137 / 174 / 100 ms
with 0 / 60 / 0 refusals, against 140 / 174 / 134 ms with 399 / 573 / 85.

Whole searches did not confirm a gain: 2,810 / 2,550 / 2,100 viewers per core against 2,850 / 2,715 / 2,235 at `0c28fc3`. The host
got slower throughout; the virtual CPUs waited 2 s for it in the first round and 545 s in the last.

The roofline of 4,000 per core was a wrong guess. A viewer-frame still costs 11 µs at a p50 of 45 to 53 ms, which is about three
frames per write, so this machine's limit is near 3,050. In that state AES-GCM is 22% of the profile, the kernel's copy 10% and
the copies around `crypto/tls` 4%.

## What remains

The profile at 4,000 viewers: AES-GCM 26%, the send system call 46% (half of it the receiver's TCP input on loopback),
the rest of `crypto/tls` and copies 10%, acknowledgements 7%, ingest 2%. Go's AES-GCM does not use VAES.

## The buffer pool was removed

Reusing the buffers of evicted frames made collections rarer, but its effect on frame age had not been measured alone. It
needed a count of readers on every session's run. These are four alternating pairs on two 8-core virtual machines, with one
relay core, 60 matches and 1,400 fast viewers:

| | Relay's CPU, s | p99 frame age, ms | Relay's RSS, MiB |
|---|---|---|---|
| With the pool | 22.7 / 22.8 / 22.7 / 16.7 | 67 / 69 / 69 / 21 | 160 to 165 |
| Without it. Chosen | 22.7 / 22.7 / 22.5 / 16.3 | 59 / 67 / 68 / 22 | 148 to 150 |

The core was never idle in the first three pairs, so only their frame age compares the costs. The origin's CPU time did
not change either. No capacity search was run for this change alone.
