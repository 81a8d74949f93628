# Rewriting the scheduler with slack

Status: current. Package: `internal/stream/scheduler`.

## Problem

The scheduler had 2,161 lines, 132 constants and seven link rates. It spent nearly the whole 2 s, so each error of an estimate
needed another rule. On kernel links with 3% loss it delivered half of the optimum, and reset each viewer every 10 s.

## Method

The tests moved to a [model of TCP](link-model.md#a-model-of-tcp-for-virtual-time). The first draft had one rate, three states and one
margin. A rule was added only for a traced failure, and kernel links checked each stage. The result has about 1,160 lines and 64
constants, half and not the intended third. It takes 131 ns per viewer-frame instead of 300, and 944 bytes per subscriber.

## Lossy links

Cells are frame efficiency in percent / stale arrivals in percent, in the model. Changes are cumulative, among smaller ones.

| Change | `policed` | `varying`, 1% | `varying`, 3% | `outages`, 1% |
|---|---|---|---|---|
| A window that grows with the jitter | 69 / 0 | 63 / 0.35 | 59 / 1.3 | 69 / 0.8 |
| Restart bbr once a second while it has unsent bytes | 56 / 0.67 | 69 / 0.64 | 67 / 1.5 | 74 / 1.3 |
| Not above 4.5% loss | 66 / 0.02 | 70 / 0.77 | 67 / 1.9 | 74 / 1.4 |
| The window omits selectively acknowledged bytes, and ignores jitter | 70 / 0.11 | 73 / 0.25 | 69 / 0.37 | 78 / 0.87 |
| Recovery time in the margin, a smaller window above 4.5%, two restarts a second | 68 / 0 | 72 / 0.16 | 67 / 0.36 | 78 / 0.74 |

A lost packet stops the viewer's acknowledgements for a round trip, although the link keeps working. The first guess was to cover
that with a larger window. That queue then made frames stale in the next dip, and on short queues it caused the next loss. Only TCP
knows which bytes have crossed. Behind a proxy its round trip is short, which bounds the correction near zero.

On kernel links, averaging the rate over the recovery time and a larger recovery margin lowered stale arrivals at 3% loss from 2.0% to 0.5%, for 2 points.

bbr also nearly stops every 10 s to measure the round trip. A restart during that pause keeps its window of four packets, which cost
21 of 800 distant fast viewers frames. A restart every 8 s prevents the pause, and left none.

## Wrong guesses

| Guess | What happened | Instead |
|---|---|---|
| A rate below the stream's shows a slow link | A link that keeps up delivers at the stream's rate. 314 of 800 fast viewers with a longer route lost frames | Only time with a lag counts |
| A subscriber that has caught up keeps up | Every link catches up while the encoder stalls | Use the lag of the latest frame |
| The handshake is the round trip | A busy host overstates it, and the first chunk then seems to take no time: 90 of 1,200 slow joiners got a stale frame | Trust 100 ms of it, and TCP's minimum |
| The assumed rate can split the first sample | 60 late frames below 500 kbit/s in `slow_sockets` | Split it with the measured rate |
| One write on an idle link shows a longer route | A pause of 100 ms became distance: 10 of 2,400 resumers got a stale frame | The shorter of two |
| A fast resumer needs its whole backlog at once | A phone that had slowed got 2 late frames in `mixed_audience` | One round trip and 170 ms keep the link busy |
| Any acknowledgement shows a live link | One that had waited out an outage released 300 ms more | Use the time of its bytes' arrival |
| A child relay can defer frames like a viewer | Its oldest frame was always about to expire, so it never got one | An idle link sends it |
| Chunks of a hopeless frame should stop | 0.6 points fewer on `varying`: the dip often ends | Pause only just before a keyframe |
| The joiner's wait for a sample has no gain | It had none in one ablation, but a joiner at 400 ms lost its GOP in the system simulation | Kept |
| Only a cached keyframe needs the joiner's margin | In slow start at 360-390 ms a new one took as long, and 2 of 4,000 simulations lost its GOP | Any first attempt needs it |
| A smaller window protects large keyframes from short queues | 116 instead of 140 of 240 marginal viewers lost frames, and others began to | Not kept |

Without a gain, and removed: a larger first window for keyframes, a lag condition for viewers' state reduced, forgetting the rate after
an outage, a rate average that grows with jitter, and more acknowledgements from links just above the stream's rate.

## Ablation

`experiments/scheduler/compare.sh . 9000`: 2,000 weak and 2,000 fast viewers on random streams, links, queues and faults, from seeds
that were not used before. Counts vary by about 5 from noise.

| Without | Weak: base efficiency, % | Frame efficiency, % | Median age, ms | Stale, % | Viewers with a late frame | Resets | Fast: viewers that lost a frame | p99 age, ms |
|---|---|---|---|---|---|---|---|---|
| nothing | 79.1 | 74.9 | 337 | 0.37 | 12 | 61 | 18 | 883 |
| the bound on a sample's delay | 78.4 | 74.2 | 329 | 0.34 | 8 | 54 | 27 | 885 |
| the bound on a rise of the rate | 79.0 | 74.9 | 338 | 0.42 | 28 | 68 | 17 | 918 |
| longer averages on lossy links | 78.8 | 75.1 | 345 | 0.49 | 31 | 78 | 14 | 889 |
| distrust of a long handshake | 79.0 | 75.2 | 343 | 0.45 | 32 | 72 | 17 | 882 |
| accepting a longer route | 65.8 | 61.6 | 343 | 0.36 | 11 | 60 | 141 | 977 |
| draining for a round-trip sample | 79.2 | 74.5 | 328 | 0.36 | 13 | 68 | 39 | 888 |
| the lower bound of the rate | 80.4 | 75.8 | 341 | 0.41 | 22 | 70 | 17 | 897 |
| slack in the margin | 79.8 | 75.4 | 340 | 0.41 | 17 | 61 | 18 | 921 |
| the keyframe's exemption from slack | 79.1 | 74.9 | 336 | 0.37 | 12 | 62 | 18 | 883 |
| T0 frames' exemption from slack | 77.8 | 74.1 | 333 | 0.37 | 12 | 65 | 18 | 883 |
| two chunks for an idle link | 78.8 | 74.6 | 337 | 0.37 | 12 | 61 | 27 | 890 |
| jitter in the margin | 79.7 | 75.3 | 338 | 0.38 | 13 | 59 | 18 | 885 |
| recovery time in the margin | 80.5 | 75.9 | 341 | 0.42 | 25 | 61 | 17 | 887 |
| bytes in the margin | 80.3 | 75.7 | 339 | 0.37 | 17 | 62 | 18 | 903 |
| the joiner's margin | 79.1 | 74.8 | 338 | 0.39 | 17 | 63 | 47 | 982 |
| the joiner's wait for a sample | 79.2 | 75.0 | 337 | 0.38 | 11 | 57 | 19 | 888 |
| the zero margin of state full | 79.1 | 74.9 | 336 | 0.36 | 11 | 58 | 23 | 879 |
| the zero margin of a proven rate | 79.1 | 74.9 | 337 | 0.37 | 12 | 61 | 18 | 883 |
| the prediction of slow start | 79.2 | 75.0 | 337 | 0.37 | 12 | 61 | 18 | 883 |
| the stop after silence | 79.1 | 75.0 | 337 | 0.40 | 22 | 71 | 18 | 877 |
| the larger window of state probing | 79.3 | 74.9 | 339 | 0.29 | 8 | 53 | 18 | 921 |
| the larger keyframe window | 79.1 | 74.8 | 338 | 0.36 | 12 | 65 | 18 | 883 |
| jitter in the window | 79.1 | 74.9 | 337 | 0.37 | 12 | 66 | 18 | 883 |
| the least window | 79.1 | 74.9 | 337 | 0.37 | 12 | 61 | 18 | 885 |
| the small first window of state full | 79.1 | 74.9 | 337 | 0.38 | 12 | 63 | 9 | 882 |
| the window of a short queue | 79.2 | 75.1 | 335 | 0.39 | 19 | 75 | 18 | 883 |
| selective acknowledgements | 76.1 | 71.7 | 345 | 0.36 | 8 | 39 | 19 | 889 |
| restarts for a backlog | 79.1 | 74.9 | 337 | 0.43 | 15 | 62 | 13 | 910 |
| periodic restarts | 79.1 | 74.9 | 339 | 0.37 | 15 | 62 | 18 | 886 |
| sparing a short queue restarts | 79.2 | 75.0 | 336 | 0.35 | 12 | 65 | 17 | 884 |
| a fast link_kbps | 79.1 | 74.9 | 337 | 0.37 | 11 | 60 | 86 | 908 |
| a slow link_kbps | 78.2 | 74.6 | 341 | 0.39 | 13 | 68 | 18 | 883 |
| the lag condition of slow time | 79.4 | 74.9 | 330 | 0.34 | 10 | 61 | 22 | 886 |
| waiting out a stall | 81.3 | 75.4 | 319 | 0.26 | 6 | 45 | 241 | 862 |
| waiting out slow start | 80.2 | 75.3 | 331 | 0.31 | 12 | 57 | 18 | 883 |
| the return from full to probing | 79.1 | 75.0 | 337 | 0.39 | 20 | 61 | 17 | 888 |
| the memory of state reduced | 78.6 | 74.9 | 340 | 0.45 | 18 | 71 | 18 | 883 |
| the size of a T1 frame | 79.3 | 74.0 | 352 | 0.38 | 12 | 61 | 18 | 883 |
| the rate in a T1 frame's cost | 79.2 | 74.5 | 288 | 0.37 | 12 | 60 | 18 | 883 |
| the least lag for shedding | 79.2 | 74.9 | 336 | 0.37 | 13 | 63 | 18 | 883 |
| finishing a GOP at a small lag | 77.5 | 74.7 | 295 | 0.36 | 13 | 63 | 18 | 883 |
| omitting a keyframe | 76.8 | 73.5 | 329 | 0.37 | 12 | 61 | 18 | 883 |
| the pause before a keyframe | 79.3 | 74.8 | 344 | 0.37 | 12 | 62 | 18 | 883 |

Some rules matter only in cases that are rare in that sample. They were measured there, during development:

| Without | Case | With the rule | Without it |
|---|---|---|---|
| The keyframe's exemption from slack | Median longest freeze with 2.5 s outages | 4.0 s | 4.4 s |
| The zero margin of a proven rate | Efficiency with 500 kB keyframes at 1.5 times the bitrate and 300 ms | 72% | 1-15% |
| The return from full to probing | Phones of 8,000 with a late frame in 150 s | 1 | 36 |
| The prediction of slow start | Subscribers of 600 that never recover | 1 | 6 |
| The larger window of state probing | Fast viewers of 240 that lose frames at 1% loss, 1.5 to 2 times the bitrate and 100 to 300 ms | 13 | 30 |
| Periodic restarts | The same without loss, in a failover | 3 | 9 |
| The larger keyframe window | Frame efficiency on `varying`, without and with 3% loss | 75.8%, 65.4% | 75.2%, 64.4% |
| Jitter in the window | The same at 3% | 65.4% | 63.6% |
| Restarts for a backlog | The same at 3%, with a larger window | 70.5% | 62.6% |
| The small first window of state full | Resumers of 200 with a stale frame after their link slowed | 0 | 38 |
| The least lag for shedding | Subscribers of 1,200 that never recover | 1 | 3 |
| The pause before a keyframe | Median age on `below_base` | 797 ms | 856 ms |

Sparing a short queue restarts lost its gain once the window became exact. It stays so that a congested relay does not answer loss with more load.

## New links

`go run ./experiments/link-combinations --seed 1001` ran 20 generated combinations once on kernel links, at `8af61b8` and `fca818f`. Neither had a violation.

| | Frames/s | Frame efficiency | Age p50 / p99, ms | Stale | Reconnections |
|---|---|---|---|---|---|
| Old | 17.5 | 0.75 | 472 / 1,512 | 0.84% | 288 |
| New | 18.0 | 0.76 | 382 / 1,371 | 0.71% | 61 |

Seven lossy links gained 5 to 12 points. Two links far below the base layer, with queues of 97 and 140 ms, fell from 0.78 to 0.42 and from 0.60 to 0.40.

Seed 7351, which no earlier run had used, was run once at `6475d26`. It found a regression: 42 late frames on `varying_2`, where the
released scheduler has none. The first examples left the relay at an age of 0.7 to 0.85 s and arrived 1.4 to 1.5 s later, although the link's queue
holds about 200 ms. That suggests a retransmission timeout after the queue overflowed, which was not traced. Links below the base layer also lost efficiency.

| Link | Parameters; figures are old, new | Frames/s | Frame efficiency | Age p50, ms | Age p99, ms | Freeze p50, ms | Stale, % | `late` | `fast_frame_loss` | Reconnects |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| above_base_0 | 4348 kbit/s, GOP 1.7 s, keyframe 8x, CV 0.11; RTT 26 ms, queue 174 ms, loss 2.5% | 22.1, 22.7 | 0.82, 0.84 | 346, 351 | 1091, 632 | 461, 453 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| above_base_1 | 2337 kbit/s, GOP 3.3 s, keyframe 6x, CV 0.24; RTT 95 ms, queue 133 ms, loss 0.0% | 20.5, 21.6 | 0.83, 0.88 | 212, 343 | 712, 696 | 461, 543 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| above_base_2 | 3315 kbit/s, GOP 1.4 s, keyframe 13x, CV 0.18; RTT 102 ms, queue 226 ms, loss 0.6% | 23.5, 25.1 | 0.82, 0.87 | 389, 324 | 1009, 1362 | 855, 824 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| above_base_3 | 2917 kbit/s, GOP 2.3 s, keyframe 8x, CV 0.26; RTT 112 ms, queue 682 ms, loss 0.0% | 24.1, 23.6 | 0.91, 0.89 | 239, 300 | 1091, 655 | 538, 538 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| below_base_0 | 776 kbit/s, GOP 3.9 s, keyframe 10x, CV 0.44; RTT 91 ms, queue 583 ms, loss 0.0% | 5.5, 5.1 | 0.59, 0.55 | 1249, 1167 | 1782, 1556 | 5530, 6021 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| below_base_1 | 4752 kbit/s, GOP 4.4 s, keyframe 10x, CV 0.36; RTT 52 ms, queue 91 ms, loss 2.4% | 6.6, 5.1 | 0.53, 0.40 | 1234, 1050 | 1751, 1464 | 7946, 4198 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| below_base_2 | 2108 kbit/s, GOP 1.5 s, keyframe 6x, CV 0.37; RTT 56 ms, queue 115 ms, loss 0.0% | 5.6, 4.8 | 0.64, 0.56 | 1193, 901 | 1843, 1372 | 1987, 1526 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| below_base_3 | 2608 kbit/s, GOP 1.6 s, keyframe 9x, CV 0.39; RTT 68 ms, queue 905 ms, loss 0.5% | 3.3, 3.0 | 0.53, 0.48 | 1321, 1280 | 1802, 1700 | 2765, 3011 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| fast_0 | 1394 kbit/s, GOP 2.2 s, keyframe 11x, CV 0.12; RTT 211 ms, queue 153 ms, loss 0.0% | 30.0, 30.0 | 1.00, 1.00 | 8, 8 | 312, 86 | 433, 163 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| fast_1 | 1181 kbit/s, GOP 4.1 s, keyframe 5x, CV 0.56; RTT 37 ms, queue 64 ms, loss 1.5% | 30.0, 30.0 | 1.00, 1.00 | 10, 10 | 88, 83 | 219, 197 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| fast_2 | 1767 kbit/s, GOP 1.4 s, keyframe 11x, CV 0.41; RTT 119 ms, queue 87 ms, loss 0.0% | 30.0, 30.0 | 1.00, 1.00 | 6, 6 | 204, 124 | 259, 252 | 0.00, 0.00 | 0, 0 | 0, 0 | 0, 0 |
| fast_3 | 2230 kbit/s, GOP 2.2 s, keyframe 14x, CV 0.17; RTT 56 ms, queue 130 ms, loss 0.4% | 30.0, 30.0 | 1.00, 1.00 | 11, 11 | 236, 204 | 366, 293 | 0.00, 0.00 | 0, 0 | 0, 0 | 2, 0 |
| outages_0 | 1460 kbit/s, GOP 1.2 s, keyframe 5x, CV 0.28; RTT 121 ms, queue 330 ms, loss 1.8% | 24.6, 26.4 | 0.81, 0.87 | 448, 153 | 1393, 1213 | 1198, 1106 | 0.04, 0.00 | 0, 0 | 0, 0 | 13, 2 |
| outages_1 | 2550 kbit/s, GOP 1.1 s, keyframe 10x, CV 0.20; RTT 100 ms, queue 690 ms, loss 0.0% | 15.9, 16.5 | 0.71, 0.74 | 236, 148 | 1956, 1997 | 4342, 3052 | 1.08, 1.35 | 0, 0 | 0, 0 | 38, 7 |
| outages_2 | 1043 kbit/s, GOP 1.5 s, keyframe 10x, CV 0.57; RTT 57 ms, queue 721 ms, loss 2.8% | 17.4, 18.9 | 0.70, 0.75 | 356, 243 | 1782, 1843 | 2908, 2826 | 0.32, 0.41 | 0, 0 | 0, 0 | 34, 5 |
| outages_3 | 759 kbit/s, GOP 1.6 s, keyframe 5x, CV 0.12; RTT 68 ms, queue 115 ms, loss 0.0% | 14.8, 15.0 | 0.69, 0.69 | 133, 24 | 2601, 2662 | 4280, 4444 | 1.31, 1.80 | 0, 0 | 0, 0 | 40, 33 |
| varying_0 | 700 kbit/s, GOP 1.8 s, keyframe 7x, CV 0.56; RTT 38 ms, queue 1157 ms, loss 0.0% | 18.5, 18.2 | 0.79, 0.78 | 379, 209 | 1597, 1382 | 1454, 1475 | 0.23, 0.30 | 0, 0 | 0, 0 | 1, 0 |
| varying_1 | 5778 kbit/s, GOP 1.5 s, keyframe 12x, CV 0.30; RTT 43 ms, queue 1461 ms, loss 0.5% | 13.5, 15.0 | 0.57, 0.64 | 768, 399 | 1577, 1341 | 1956, 1587 | 0.00, 0.27 | 0, 0 | 0, 0 | 4, 0 |
| varying_2 | 736 kbit/s, GOP 1.5 s, keyframe 5x, CV 0.38; RTT 216 ms, queue 150 ms, loss 0.0% | 11.6, 13.3 | 0.46, 0.52 | 625, 346 | 1720, 2028 | 1669, 2181 | 0.11, 1.29 | 0, 42 | 0, 0 | 34, 11 |
| varying_3 | 1542 kbit/s, GOP 1.6 s, keyframe 7x, CV 0.14; RTT 30 ms, queue 92 ms, loss 0.3% | 23.2, 22.0 | 0.79, 0.74 | 312, 174 | 1372, 1106 | 1172, 1009 | 0.11, 0.02 | 0, 0 | 0, 0 | 15, 1 |
| All | Means, and sums of the counts | 18.5, 18.8 | 0.76, 0.76 | 474, 372 | 1296, 1175 | 2040, 1785 | 0.16, 0.27 | 0, 42 | 0, 0 | 181, 59 |

## Targets

Five seeds of each scenario at `a5e25fb` had no violation, but none met every target. The streams differ more between seeds than the misses.

| Target | Seeds that miss it | Worst |
|---|---|---|
| `weak_links`: `below_base` base and frame efficiency, 0.85 and 0.69 | 1 and 2 | 0.843 and 0.682 |
| `varying` frame efficiency, 0.75 | 1 | 0.742 |
| `varying` stale arrivals, 0.1% | 3 | 0.13% |
| `varying` longest freeze, 3 s | 2 | 4.1 s |
| `outages` median longest freeze, 4 s | 2 | 4.3 s |
| `phone_networks`: `policed` frame efficiency, 0.65 | 1 | 0.625 |
| `outages` stale arrivals, 0.8% | 5 | 1.09% |

About two frames are in flight when an outage begins. These variants ran on kernel links, and none was kept:

| Variant | Gain | Cost |
|---|---|---|
| A reduced queue of 70 ms | 0.71-0.89% stale with outages | `varying` falls to 0.66 at 1% loss |
| The reduced window once a probing link was slow for 600 ms | 0.84-0.98% | In the model, a similar rule tripled the lossy fast viewers that lose frames |
| At most 220 ms of recovery margin, 100 ms for short queues, a keyframe gain of 1.25 | 1 to 3 points on `policed` | One late frame in five runs |

The audit's `relays` scenario, seed 31, had 3 of 38,978 frames late by up to 22 ms, 2 s after one viewer resumed behind a token bucket.

## Costs

- A link whose keyframe takes over a second has little time left, and the margin takes much of it. In the model, base efficiency fell
  from 0.89 to 0.79 at 550-800 kbit/s, from 0.73 to 0.36 at 64-500 kbit/s, and from 0.79 to 0.46 on a slow link with a 10 s GOP.
- There is no padding, so a low estimate can withhold a frame from an idle link until it expires. Of 12,000 fast joiners that stall for
  up to 1.5 s within their first 400 ms, 558 lose a frame instead of 337. Those that were traced had streams below 650 kbit/s.
  For a stall in the next 2 s the count is 7, and later 0.
- A reduced link acknowledges every 50 ms instead of 80, which gains up to 1.4 points.

## Idle links

Two faults left a link idle although it had frames to carry.

- A keyframe had no slack but the next T0 frame did, so a keyframe that just fitted lost its GOP. Now a measured, reduced link's T0
  frames have slack only when a newer keyframe can use the time. Base efficiency rose from 0.79 to 0.84 at 550-800 kbit/s, from 0.36
  to 0.48 at 64-500 kbit/s, and from 0.46 to 0.59 with a 10 s GOP. Their p99 age rose by up to 140 ms.
- A window below one chunk gave only samples of single chunks, in which a long round trip appears as a low rate, which kept the window
  small. An idle link now gets two chunks, and a reduced link drains for a round-trip sample at any rate.

With `-seeds 60`, property failures fell from 19 to 16, and with `-seeds 36` from 8 to 7. These variants were not kept. Some ran in combination.

| Variant | Gain | Cost |
|---|---|---|
| No slack for T0 frames on an unmeasured link either | None | 4 of 1,800 viewers behind a token bucket get a late frame |
| No bytes in the margin | 0.55 at 64-500 kbit/s | 4 such viewers, and 3 instead of 1 on steady links |
| Also no lower bound of the rate, and no slack while probing | 0.68, and 0.70 with a 10 s GOP | 35 instead of 11 of 2,000 weak viewers get a late frame |
| Slack and lower bound in proportion to the recent peak error | 0.53 to 0.60 | More late frames, and `below_base` exceeds a p99 age of 1.6 s |
| A round-trip tolerance of 20 ms | All of 1,800 subscribers recover, instead of all but 2 | 0.8 points on `below_base`; distant viewers lose frames in a failover |
| The round trip from one sample's rate, up to the handshake's | 13 instead of 19 property failures | 15 instead of 11 viewers with a late frame |
| Subtracting half of a rise of the round trip from the busy time | 12 instead of 16 | None in the model; not run on kernel links |
| A least window of 8,000 bytes | Fewer losses of fast joiners | 74 viewers behind a token bucket get a late frame |

The remaining failures have three causes. A route that grows by a frame interval stays within the round-trip tolerance, and makes any link
appear to have the stream's rate. At 200 kbit/s and 400 ms, a joiner's rate needs four round trips to converge. After a slowdown during a join,
a low estimate withholds a frame from an idle link.

Seeds 1 to 3 of `weak_links` and `phone_networks` then had no violation and met every efficiency target. They missed the stale arrivals of
`varying` (0.11-0.16%; with loss once 0.83%) and of the phones' `outages` (0.95-1.15%), and once the longest freeze of `varying` (3.3 s).
Before the change, the same seeds had those eight misses and three of efficiency.

## Distant fast viewers

On kernel links with 1.5 and 3 times the bitrate, 500 kB keyframes or 1% loss cost no frame at round trips of 40 and 150 ms. At 300 ms, loss
cost 1.2% and 0.4% of the frames, and 500 kB keyframes at 1.5 times overflow the queue. Sending every frame at once was hardly better in the model
(9 instead of 15 of 240 lossy viewers, and 174 instead of 167 with large keyframes), so the limit is TCP's recovery.
