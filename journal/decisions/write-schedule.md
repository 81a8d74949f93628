# A planned write schedule, and what limits a relay core

Status: current. Package: `internal/stream/fanout`.

## Problem

At `3c65ee8`, `main_job` passed with about 1,000 viewers per provisioned core. A full loop served sessions in arrival order. It wrote two frames
at a time, and the p99 frame age reached 100 ms well before every write had three. The target was 1.3 times that audience.

## Method

The machines were shared, and their speed varied by far more than any gain. With the same build, 900 fast viewers and a fixed write interval,
three 8-core machines needed 306, 977 and 1,027 µs per viewer and second at the same moment. One machine went from 668 to 345 within ten minutes. Separate
trials therefore showed nothing. Two methods did work, both in throwaway builds:

- To compare costs, the loop drew a variant for each millisecond, and summed the run time by variant.
- To compare orders of service, the loop changed its order every 2.3 s for a minute, and recorded fast viewers' frame age at the write by variant.

A throwaway queue model chose the orders to try. It had 20 Zipf matches, 20 µs per write, 0.94 ns per byte, of which half was spent a round
trip later on acknowledgements, and the limit of 100 ms.

## Profile

One core of `3c65ee8` with 1,500 fast viewers, on a busy host. The figures are percent of the core.

| TCP input | Send system calls | AES-GCM | The rest of `crypto/tls` output | Reading acknowledgements | Loop and scheduler | Ingest | Other |
|---|---|---|---|---|---|---|---|
| 25 | 36, of which about 15 forward packets in the harness | 14 | 5 | 4 | 8 | 3 | 5 |

Outside AES-GCM, the profile is flat and consists of cache misses. That is why the host's other load matters so much.

## The order of service

Cells are the model's viewers per core, for two or three seeds.

| Order | Fast audience | A third on phones |
|---|---|---|
| Arrival order, as before | 1,846 / 1,776 / 1,762 | 1,625 / 1,587 |
| A keyframe waits for a write of its own | 1,790 / 1,720 / 1,720 | |
| Small writes go first | 1,846 / 1,776 / 1,762 | |
| Phones wait 60 ms longer | | 1,662 / 1,650 |
| Phones wait twice as long | | 1,712 / 1,687 |
| A fast viewer goes first once it has waited 70 ms | | 1,662 / 1,675 |
| A write at every third frame, with spread phases | 1,959 / 1,832 / 1,860 | 1,787 / 1,787 |
| That, and spare CPU writes early (chosen) | 1,959 / 1,832 / 1,860 | 1,775 / 1,787 |

The plan gains 5% for fast viewers and 11% for the mixed audience. The first guess was much more, because a fixed interval had cut a viewer's CPU time by
a fifth. But a plan must leave CPU idle for the most popular match's keyframe, and arrival order already made that trade by itself.
The plan gains from two other things. A match's viewers are due in three groups instead of one, and phones, whose links have a queue anyway, absorb the burst.
Early writes cost no capacity, and keep an idle relay's delay as it was: p50 4 ms and p99 13 ms with either order, at 1,300 mixed viewers on a quiet host.

Real loops agreed in direction. Cells are the p99 age at the write in ms, and in brackets the mean wait of reduced viewers.

| Viewers | Arrival order | The plan |
|---|---|---|
| 1,450 fast | 120 | 89 |
| 950 mixed | 83 (30) | 104 (17) |
| 1,100 mixed | 95 (43), 210 (48) on a second machine | 87 (18), 123 (46) |
| 1,250 mixed | 154 (67) | 163 (78) |
| 1,550 fast, twice, while the host stalled | 95, 290 | 205, 270 |

In the mixed rows, phones still went before early writes. That held fast viewers' frames for 67 ms at moderate loads, so both now share one order by due time.
The two variants did not differ measurably at full load. Phones' deferral was first limited to 120 ms. In `main_job`, planned writes were late only while phones had reached
that limit, so it is now 180 ms.

## Each change by itself

| Change | Its own effect | Kept |
|---|---|---|
| The plan | As above | Yes |
| A busy loop yields through the network poller | A frame's age on entering the ring falls from 10 / 16 ms (p50 / p90) to 5 / 7, for each relay on its path. [An earlier version](removed-optimizations.md) was removed because searches could not resolve it. With a plan, only 25 ms of the 100 are left for all other delays | Yes |
| A standby that was refused for lack of room waits 9 to 72 s | A full relay had done 60 to 80 handshakes per second for 1,000 viewers, and 200 for 3,000. Nearly all ended in another refusal. In `fast_viewers` it now does 22 for 1,750 viewers | Yes |
| Nearby fast viewers acknowledge every 400 ms instead of 250 | At 1,750 viewers, side by side, p99 88 ms against 105. Reads fall by a third | Yes |
| A reduced link's window grows with the driver's delay | In the scheduler's model with a run every 130 ms, frame efficiency is 0.790 instead of 0.756. On real links its own effect was not isolated | Yes |
| Phones acknowledge every 100 ms instead of 50 | Their frame efficiency in `main_job` falls from 0.751 to 0.699 | No |
| Reading the next eight sessions' memory ahead | A run takes 0 to 7% less, and 2% at the median of six samples. Including the cipher's state changed nothing | No |
| Huge pages for the heap | On a quiet host, a run takes 10.6 to 10.7 µs both before and after. Collapsing the heap stalls the loop | No |
| An acknowledgement does not enqueue a viewer that is caught up | It saves a tenth of the runs at half load. A full loop has as many runs as writes already | No |
| A cheaper handshake | Not built. Public keys, the token's included, are about a third of its profile, garbage collection and stack growth a tenth each, and the rest is flat. Fewer handshakes gained more | No |

## Result, and the limit

At `e32cf04`, one core held 2,040 / 1,430 / 1,610 / 1,610 fast viewers, and Nchan 1,000 / 1,250 / 880 / 860. Both targets are missed. `main_job` holds 1.04 times the
viewers of `3c65ee8`, from two searches that were each stopped before one system had finished. Fast viewers are at 1.08 times `3c65ee8` and 1.7 times Nchan.
Both gains are within the spread between searches. The result is about 62% of the roofline, as it was before.

Three things limit it.

- **Batching has little left to give.** In one `main_job` trial, a relay was fully busy with 1,065 viewers at about 20 writes per fast viewer and second. With 1,357 viewers
  it was down to 7 writes, and phones to 4 runs. Most of the cost is per byte and per TCP acknowledgement, and the viewers' kernels set the number of those. The queue model
  charged more for a write, so its 11% were too hopeful. Go's AES-GCM does not use VAES, and the kernel had no kTLS.
- **The plan moves the delay to the phones, and they pay for it.** With 4,010 and 4,230 viewers, the fast viewers' p99 was 76 and 94 ms, where `3c65ee8` had 104 and 105 with 3,970.
  But the weak viewers' frame efficiency was 0.779 and 0.758, against 0.785 to 0.790. It ended two trials by itself, and was too low in every trial that failed.
  Other trials were worse for fast viewers too: 120 ms with 4,010 viewers, and 129 and 276 ms with 3,910 while the host was disturbed.
- **The failover is the busiest time.** For some seconds the survivors catch up their new viewers and do about 100 handshakes per second for replaced standbys.

The next thing to try is to give phones the CPU before early writes again, which had cut their mean wait from 30 to 48 ms to 17 to 46. The other
is a phone's window that also covers its wait for the loop without more stale arrivals, whose limit is as near as that of the efficiency.
