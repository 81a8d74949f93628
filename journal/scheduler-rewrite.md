# Rewriting the scheduler with slack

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
that were not used before. Counts vary by about 5 from noise. This run had the last variant under "Targets".

| Without | Weak: base efficiency, % | Frame efficiency, % | Median age, ms | Stale, % | Viewers with a late frame | Resets | Fast: viewers that lost a frame | p99 age, ms |
|---|---|---|---|---|---|---|---|---|
| nothing | 77.9 | 74.1 | 336 | 0.40 | 15 | 53 | 25 | 896 |
| the bound on a sample's delay | 77.2 | 73.5 | 327 | 0.34 | 8 | 52 | 34 | 897 |
| the bound on a rise of the rate | 77.8 | 74.0 | 336 | 0.46 | 30 | 60 | 24 | 930 |
| longer averages on lossy links | 77.5 | 74.1 | 343 | 0.55 | 48 | 83 | 23 | 898 |
| distrust of a long handshake | 77.8 | 74.4 | 342 | 0.46 | 36 | 86 | 25 | 894 |
| accepting a longer route | 64.5 | 60.8 | 338 | 0.39 | 14 | 59 | 141 | 964 |
| draining for a round-trip sample | 78.0 | 73.8 | 325 | 0.38 | 14 | 60 | 46 | 896 |
| the lower bound of the rate | 79.3 | 75.2 | 338 | 0.46 | 30 | 60 | 26 | 908 |
| slack in the margin | 80.0 | 75.6 | 340 | 0.45 | 25 | 63 | 26 | 933 |
| the keyframe's exemption from slack | 77.9 | 74.1 | 335 | 0.41 | 15 | 55 | 25 | 896 |
| jitter in the margin | 78.5 | 74.5 | 337 | 0.41 | 18 | 61 | 24 | 896 |
| recovery time in the margin | 79.0 | 74.9 | 338 | 0.44 | 24 | 64 | 24 | 899 |
| bytes in the margin | 79.2 | 75.1 | 337 | 0.42 | 19 | 56 | 27 | 917 |
| the joiner's margin | 77.8 | 73.9 | 336 | 0.42 | 16 | 53 | 54 | 987 |
| the joiner's wait for a sample | 77.8 | 74.0 | 335 | 0.42 | 18 | 55 | 29 | 899 |
| the zero margin of state full | 77.9 | 74.1 | 335 | 0.40 | 15 | 48 | 32 | 891 |
| the zero margin of a proven rate | 77.9 | 74.1 | 336 | 0.40 | 15 | 52 | 25 | 896 |
| the prediction of slow start | 78.0 | 74.2 | 336 | 0.41 | 16 | 53 | 25 | 896 |
| the stop after silence | 77.9 | 74.2 | 336 | 0.43 | 27 | 62 | 25 | 890 |
| the larger window of state probing | 78.0 | 74.0 | 337 | 0.30 | 10 | 56 | 28 | 931 |
| the larger keyframe window | 77.8 | 74.0 | 335 | 0.40 | 15 | 56 | 25 | 896 |
| jitter in the window | 77.9 | 74.0 | 335 | 0.40 | 15 | 55 | 25 | 896 |
| the least window | 77.5 | 73.8 | 335 | 0.40 | 15 | 55 | 33 | 903 |
| the small first window of state full | 77.9 | 74.1 | 336 | 0.41 | 15 | 54 | 19 | 891 |
| the window of a short queue | 77.8 | 74.1 | 335 | 0.42 | 19 | 72 | 25 | 896 |
| selective acknowledgements | 74.9 | 71.0 | 344 | 0.38 | 11 | 49 | 25 | 903 |
| restarts for a backlog | 77.9 | 74.2 | 335 | 0.44 | 18 | 53 | 23 | 920 |
| periodic restarts | 77.9 | 74.1 | 337 | 0.40 | 18 | 55 | 25 | 898 |
| sparing a short queue restarts | 78.1 | 74.3 | 335 | 0.35 | 10 | 73 | 24 | 897 |
| a fast link_kbps | 77.9 | 74.1 | 336 | 0.40 | 14 | 51 | 90 | 913 |
| a slow link_kbps | 77.0 | 73.8 | 339 | 0.43 | 16 | 57 | 25 | 896 |
| the lag condition of slow time | 78.1 | 74.1 | 329 | 0.36 | 11 | 55 | 31 | 898 |
| waiting out a stall | 79.9 | 74.5 | 317 | 0.25 | 6 | 44 | 251 | 866 |
| waiting out slow start | 78.8 | 74.5 | 329 | 0.32 | 12 | 55 | 29 | 894 |
| the return from full to probing | 77.9 | 74.1 | 336 | 0.43 | 22 | 56 | 24 | 898 |
| the memory of state reduced | 77.4 | 74.1 | 338 | 0.49 | 22 | 60 | 25 | 896 |
| the size of a T1 frame | 78.0 | 73.2 | 350 | 0.41 | 16 | 57 | 25 | 896 |
| the rate in a T1 frame's cost | 78.1 | 73.7 | 286 | 0.39 | 16 | 57 | 25 | 896 |
| the least lag for shedding | 77.9 | 74.1 | 335 | 0.40 | 15 | 51 | 25 | 896 |
| finishing a GOP at a small lag | 76.3 | 74.0 | 292 | 0.40 | 15 | 57 | 25 | 896 |
| omitting a keyframe | 75.4 | 72.6 | 328 | 0.40 | 15 | 54 | 25 | 896 |
| the pause before a keyframe | 78.0 | 74.0 | 342 | 0.41 | 16 | 59 | 25 | 896 |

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

## Distant fast viewers

On kernel links with 1.5 and 3 times the bitrate, 500 kB keyframes or 1% loss cost no frame at round trips of 40 and 150 ms. At 300 ms, loss
cost 1.2% and 0.4% of the frames, and 500 kB keyframes at 1.5 times overflow the queue. Sending every frame at once was hardly better in the model
(9 instead of 15 of 240 lossy viewers, and 174 instead of 167 with large keyframes), so the limit is TCP's recovery.
