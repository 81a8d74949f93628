# Admission and handshake pacing

Status: superseded by [one overload controller](overload-controller.md). Package: `internal/stream/overload`.

[node-utilization.md](node-utilization.md) and [admission-queue.md](admission-queue.md) continue this entry.

A relay must refuse a surplus quickly and still take a failover burst. Two obvious signals fail. CPU use is 99% both at
4,000 and at 6,000 viewers on two cores, because writes grow instead. Queue delay is highest during a storm's
handshakes, when refusing is wrong. So the engine predicts the steady cost of the admitted sessions from writes, reads and
bytes, and calibrates one factor against its CPU time. The egress limit has no default, because a process cannot
tell its own saturated link from many slow viewers.

The model assumes 11 writes per second and session. At 12, a trial with 6,000 fast viewers had refusals in one of three runs. At 10,
5,200 mixed viewers had the first refusals only at a p99 of about 140 ms. With 11, the first 3,000 viewers of `overload` missed no
frame, at a p99 of 163 / 163 / 230 ms against 517 / 146 / 166 at `0c28fc3`, on a disturbed host.

## 150% of capacity (`scenarios/overload.yaml`)

| Version | p99 of the first 3,000 viewers, ms | Their frames missed |
|---|---|---|
| Reset at accept when full (9,600 offered) | 369 / 1,311 / 630 | 0 |
| Also reset queued handshakes, and pace more steeply (7,800 offered) | 145 / 172 / 148 | 0 |

A trace showed 1,200 queued key exchanges that could only end in a refusal take a quarter of the CPU for 3 s.

## One of four one-core relays killed (`scenarios/loaded_failover.yaml`)

This is the weakest result. The survivors end near or above their capacity at 100 ms, and 600 handshakes cost each about 0.4 s of CPU.
Too little CPU for them loses the movers' frames. Too much delays current viewers beyond 300 ms, and they then probe
other relays, which adds handshakes. Clients and the scheduler changed between rows too.

| Version (AMD EPYC family 25) | Worst freeze, s | p99.9, ms | Frames missed |
|---|---|---|---|
| Linear pacing, 8,000 viewers | 1.7 / 3.3 / 1.8 | 282 / 325 / 269 | 2 / 14,762 / 0 |
| Quadratic pacing, 7,200 viewers from here on | 9.1 / 3.4 / 2.6 | 435 / 466 / 253 | 21,359 / 4,802 / 3,333 |
| Up to half of the CPU for handshakes (two valid runs) | 10.0 / 10.0 | 507 / 338 | 114,565 / 112,074 |
| The same, and resuming viewers admitted up to 1.2 | 2.7 / 2.0 / 1.0 / 4.0 / 6.6 / 1.9 | 274-1,659 | 0-76,570 |

The 10 s freezes were refusals, hence the headroom. The tuning itself was a wrong guess: the gate was taken on each read,
and `crypto/tls` reads a ClientHello in two. A storm first slept through the queue and then did all its work at once.
The gate now follows the whole ClientHello, and handshakes no longer get half of the CPU. On a family 26 machine that
lowered p99.9 from 399 to 271 ms, but the freeze rose from 1.7 to 2.1 s and 922 frames were missed against none (one run each).
Three runs of that version on family 25 gave freezes of 2.2 / 1.6 / 1.7 s, a p99.9 of 307 / 274 / 253 ms, and 685 / 0 / 512
missed frames, with no refusal.
