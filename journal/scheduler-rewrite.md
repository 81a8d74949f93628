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
| A smaller window protects large keyframes from short queues | 116 instead of 140 of 240 marginal viewers lost frames, and others began to | Not kept |

Without a gain, and removed: a larger first window for keyframes, a lag condition for viewers' state reduced, forgetting the rate after
an outage, a rate average that grows with jitter, and more acknowledgements from links just above the stream's rate.

## Ablation

`experiments/scheduler/compare.sh . 8000`: 2,000 weak and 2,000 fast viewers on random streams, links, queues and faults, from seeds
that were not used before. Counts vary by about 5 from noise.

| Without | Weak: base efficiency, % | Frame efficiency, % | Median age, ms | Stale, % | Viewers with a late frame | Resets | Fast: viewers that lost a frame | p99 age, ms |
|---|---|---|---|---|---|---|---|---|
| nothing | 76.8 | 72.2 | 348 | 0.41 | 22 | 64 | 29 | 915 |
| the bound on a sample's delay | 76.1 | 71.5 | 342 | 0.35 | 18 | 58 | 30 | 917 |
| the bound on a rise of the rate | 76.6 | 72.1 | 348 | 0.48 | 52 | 97 | 29 | 933 |
| longer averages on lossy links | 76.4 | 72.3 | 356 | 0.55 | 43 | 70 | 27 | 912 |
| distrust of a long handshake | 76.6 | 72.4 | 354 | 0.47 | 39 | 70 | 29 | 915 |
| accepting a longer route | 63.3 | 59.3 | 349 | 0.42 | 17 | 51 | 162 | 985 |
| draining for a round-trip sample | 76.8 | 71.8 | 338 | 0.40 | 21 | 61 | 68 | 908 |
| the lower bound of the rate | 78.2 | 73.2 | 352 | 0.45 | 33 | 70 | 29 | 922 |
| slack in the margin | 78.7 | 73.5 | 353 | 0.43 | 32 | 65 | 27 | 954 |
| the keyframe's exemption from slack | 76.8 | 72.2 | 348 | 0.41 | 22 | 64 | 29 | 915 |
| jitter in the margin | 77.5 | 72.7 | 349 | 0.42 | 24 | 60 | 29 | 916 |
| recovery time in the margin | 78.3 | 73.3 | 352 | 0.44 | 28 | 72 | 29 | 919 |
| bytes in the margin | 78.2 | 73.2 | 352 | 0.42 | 27 | 65 | 30 | 934 |
| the joiner's margin | 76.6 | 71.9 | 348 | 0.43 | 29 | 70 | 60 | 991 |
| the joiner's wait for a sample | 76.7 | 72.1 | 348 | 0.41 | 21 | 63 | 35 | 920 |
| the zero margin of state full | 76.5 | 71.9 | 347 | 0.37 | 12 | 59 | 41 | 905 |
| the zero margin of a proven rate | 76.8 | 72.2 | 348 | 0.41 | 22 | 64 | 29 | 915 |
| the prediction of slow start | 76.8 | 72.2 | 348 | 0.41 | 22 | 65 | 29 | 918 |
| the stop after silence | 76.8 | 72.2 | 348 | 0.43 | 25 | 66 | 29 | 908 |
| the larger window of state probing | 77.0 | 72.3 | 346 | 0.35 | 22 | 53 | 28 | 933 |
| the larger keyframe window | 76.8 | 72.2 | 348 | 0.41 | 22 | 65 | 29 | 915 |
| jitter in the window | 76.8 | 72.1 | 348 | 0.40 | 22 | 62 | 29 | 915 |
| the least window | 76.6 | 72.0 | 348 | 0.41 | 22 | 65 | 37 | 917 |
| the small first window of state full | 76.8 | 72.2 | 348 | 0.41 | 21 | 64 | 26 | 908 |
| the window of a short queue | 76.8 | 72.4 | 345 | 0.43 | 24 | 72 | 29 | 915 |
| selective acknowledgements | 73.7 | 68.9 | 360 | 0.40 | 19 | 49 | 30 | 923 |
| restarts for a backlog | 76.8 | 72.3 | 347 | 0.44 | 25 | 58 | 29 | 929 |
| periodic restarts | 76.8 | 72.2 | 349 | 0.41 | 21 | 67 | 29 | 915 |
| sparing a short queue restarts | 77.0 | 72.5 | 347 | 0.37 | 20 | 78 | 28 | 914 |
| a fast link_kbps | 76.8 | 72.1 | 348 | 0.41 | 21 | 64 | 98 | 926 |
| a slow link_kbps | 75.9 | 71.9 | 354 | 0.45 | 25 | 66 | 29 | 915 |
| the lag condition of slow time | 76.9 | 72.1 | 342 | 0.38 | 20 | 59 | 34 | 909 |
| waiting out a stall | 79.0 | 72.8 | 328 | 0.27 | 7 | 35 | 261 | 869 |
| waiting out slow start | 77.7 | 72.5 | 341 | 0.35 | 13 | 59 | 34 | 905 |
| the memory of state reduced | 76.2 | 72.1 | 353 | 0.52 | 29 | 70 | 29 | 915 |
| the size of a T1 frame | 76.9 | 71.3 | 357 | 0.43 | 21 | 59 | 29 | 915 |
| the rate in a T1 frame's cost | 77.0 | 71.7 | 307 | 0.41 | 21 | 64 | 29 | 915 |
| the least lag for shedding | 76.8 | 72.2 | 347 | 0.41 | 21 | 64 | 29 | 915 |
| finishing a GOP at a small lag | 74.9 | 71.9 | 304 | 0.41 | 22 | 62 | 29 | 915 |
| omitting a keyframe | 73.4 | 70.1 | 335 | 0.42 | 22 | 62 | 29 | 915 |
| the pause before a keyframe | 76.9 | 72.1 | 356 | 0.41 | 23 | 63 | 29 | 915 |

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
