# Viewers per core with real round trips

Status: current. Package: `internal/stream/socket`.

## Problem

With round trips of 10 to 50 ms, a core served a fifth of its loopback figure. bbr stays in startup on a video stream, and
paces at 40 to 180 Mbit/s. The kernel puts a millisecond of that rate in each offload packet, so most frames needed a timer
and a second packet, and each packet draws its own acknowledgement.

## Method

Single trials of `tuvalo-bench capacity --network wan --viewers N` on one core of 8-core virtual machines, mostly with CPU
admission disabled. Cells are p99 frame ages in ms; slashes separate trials. The hosts were shared, and the same search
varied by up to a factor of two on one machine. Only variants in one row alternated.

## Congestion control and packet size

| Viewers | Variants | Conclusion |
|---|---|---|
| No host settings | `8af61b8` at 450: 330. bbr at 700: 461. cubic at 800: 109, at 1,000: 1,536. reno at 1,000: 257 | reno |
| 1,150, `tcp_tso_rtt_log=20` | bbr 78, cubic 47, reno 43 | Pacing costs even with large packets |
| 1,250 on reno | `tcp_tso_rtt_log` 9: 161, 14: 150, 20: 90 | 20 |
| 1,300 on reno | `tcp_pacing_ss_ratio=1000`: 234 / 130. `tcp_tso_rtt_log=20`: 101 / 117 | The second, which also helps bbr |
| 1,050 mixed | `tcp_tso_rtt_log` 9: 1,526 / 1,224, 16: 301 / 348 | Phones' pacing timers matter |
| 1,100 on reno | `tcp_slow_start_after_idle` 0: 110 / 41, 1: 74 / 61 | No effect on capacity |
| 1,250 on reno | `tcp_autocorking` 1: 216 / 287, 0: 178 / 428 | Three earlier trials had suggested a gain. It was noise |

The first guess was cubic. But its HyStart ends slow start during the join. `ss` then showed pacing rates of 19 to 41 Mbit/s,
which size the packets even without pacing, and one ACK per 2.0 segments. reno stays in slow start until a loss, at 73 to
298 Mbit/s and one ACK per 2.6 segments. Any process may select it.

## Who may be unpaced

80 fast viewers per cell at 5 to 12 Mbit/s and 150 to 300 ms, for about 27 s. Cells are missed frames.

| Policy | 1% loss | 0.05% loss |
|---|---|---|
| bbr from the start | 221 / 378 | 0 / 0 |
| reno until 3 retransmissions | 2,480 / 2,950 / 3,250 | 654 / 416 / 494 |
| reno until it leaves slow start | 483 | 55 |

A model of TCP had predicted no difference. With phones on reno, two mixed trials also had 11 and 12 late frames, against
none beside them. So only viewers within 60 ms start on reno, and they change when it leaves slow start. A socket that has
been on bbr stays paced, so there is no way back.

## Bursts on short queues

`tcp_tso_rtt_log=20` lowered the frame efficiency of `policed` in `phone_networks` from 0.649 to 0.603. `tcp_pacing_ss_ratio`
leaves bbr alone, and was the choice for a while. But real viewers all lose a packet sooner or later, and would then cost as much as
before. So the host allows large packets, and the relay cuts the writes to a path with over 2% loss with `MSG_EOR`, to
the size that the kernel would choose by default. That gave 0.657 / 0.642. Fast links of 8 to 40 Mbit/s with 12 ms of queue
missed no frame, at a p99 of 126 ms against 127 with the kernel's defaults.

## Joins

A trial's viewers join at 600 per second and core, and each opens a standby within 9 s. A handshake costs about 0.75 ms, half of it
public-key cryptography. The loop's delay stays near 220 ms until no handshake waits, and is below 100 ms afterwards.
A search ends when that backlog reaches the measurement. At 1,800 viewers per core, p99 was 214 ms and no frame was missed.

| Change | Result |
|---|---|
| A joiner runs first while its frames are over 700 ms old | Kept. Before, 7 of 13 trials at 1,250 to 1,350 viewers missed frames, and afterwards none of 8. The examples read were joiners' first GOPs |
| Also postponing its catch-up in a storm, as for a resume | No gain. With real round trips, a few standbys look like a storm |
| Pacing handshakes from 110 ms of delay instead of 240 | No gain: 330 / 246 / 502 against 237 / 481 / 248 |
| Growing a handshake's stack at once (a tenth of its cost), and pooling write backlogs (37% of the allocated bytes) | No gain in a search: 1,140 against 1,170 |
| `GOGC=50` | Kept for memory. A viewer and its standby hold 15.6 kB, 12 of them in `crypto/tls`. The collector takes about 3% of the CPU during joins, instead of 1.5%. Searches gave 1,140 / 1,630, against 1,110 / 1,400 with 100 |

Three ideas were not tried, because they would help only this benchmark: a cache of verified tokens (a real standby is on another relay),
marking standbys in the ClientHello (browsers cannot), and opening standbys after the measurement.

## Result, and the distance to the roofline

[docs/performance.md](../../docs/performance.md#viewers-per-core) has the searches. At 1,365 viewers per core a viewer-frame
costs 24.4 µs, against a roofline of 15. In profiles at that load, the rest is handshakes (up to 4.5 µs), application
acknowledgements and `crypto/tls` copies (about 1.2 each), the loop and ingest (about 1 each), and writing two frames at a time instead of three.
Searches without standbys gave 1,360 / 1,590, against 1,140 / 1,630 with them, which the noise does not separate.

The mixed audience is further away. A phone sends almost as many packets as a fast viewer for half the bytes, and twice the
application acknowledgements. Also, 5 of 19 mixed trials on two cores failed for a late frame although fast viewers' p99 was below 50 ms.
That cause is not known.

Without host settings, one core held 950 / 1,140 / 1,000. The alternating searches of `8af61b8` gave no result: today's load
generator reports `saved_frame_lost` for it at any load, probably because replays have changed. By frame age alone, it passed at 350
and failed at 530, which is a gain of 1.9 to 2.9 times. An earlier delay line gave it 490.
