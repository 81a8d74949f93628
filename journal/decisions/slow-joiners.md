# First pictures and keyframes on slow links

Status: current. Package: `internal/stream/scheduler`.

**Problem.** At 800 kbit/s a browser's first keyframe was abandoned although it fitted, and at 500 kbit/s most keyframes were. Phones also reconnected often.

**Method.** `BenchmarkPhones` runs 200 viewers on each of seven links, on the model of TCP. It reproduces `main_job`: a frame efficiency of 0.79 and a median longest freeze of 3.6 s.
First the estimator became its own package, and nine of 103 constants went because they repeated another or had no effect. `BenchmarkRandomLinks` and `BenchmarkPhones` gave the same digits afterwards.

## Each rule by itself

| Rule | Gain | Kept |
|---|---|---|
| A joiner needs no failover margin once its link is slow for two round trips and TCP shows a queue | Median first frame 1,330 to 944 ms with outages, 1,767 to 948 at 1,300 kbit/s, 2,530 to 1,616 at 800 | With the least margin of 330 ms, as below |
| The same only at a queue of 100 ms | 1,123, 1,660 and 1,676 ms | No |
| A short queue's margin of about 300 ms ends 300 packets after the last loss | Base efficiency 0.42 to 0.61 at 500 kbit/s, 0.77 to 0.78 at 800 | Yes |
| A new connection that is measured as slow gets no Deadline for a token bucket's sake | 26 instead of 47 reconnections with outages. Stale arrivals rise from 0.61 to 0.66% | Above a quarter of the bitrate. At 28 kbit/s it made 8 frames late |
| No larger window for keyframes | 0.50 at 500 kbit/s, 0.80 at 800 | No: a late frame on a steady link |
| The first sample after an outage does not lower the rate | Longest freeze 3,562 to 3,509 ms, frame efficiency 0.792 to 0.796 | No: it also hides a slowdown, and `handover` got 27 late frames |
| A full link stops when an acknowledgement shows bytes 100 ms overdue | A third fewer stale frames when 8 Mbit/s falls to 250 kbit/s | No: it failed the test that a fast viewer's frame leaves at once, which was not traced |
| A smaller first flight, a pause before the next keyframe, a smaller window while probing | At most 8% of the median first frame | No |
| A reduced window that is 2,000 bytes smaller | None: 0.36 at 500 kbit/s | No |

## Together, on seeds that were not used for tuning

First frames omit the handshakes. Each cell is before and after, with `-first-seed 31000`.

| Link | First frame, median in ms | p99 | Base efficiency | Reconnections |
|---|---|---|---|---|
| Broadband | 120, 120 | 555, 555 | 1, 1 | 0, 0 |
| Outages | 1,386, 1,088 | 6,244, 5,368 | 0.865, 0.865 | 62, 35 |
| 2,000 kbit/s | 1,138, 722 | 2,406, 2,151 | 0.988, 0.988 | 0, 0 |
| 1,300 kbit/s | 1,995, 1,140 | 3,099, 3,059 | 0.877, 0.878 | 0, 1 |
| 800 kbit/s | 2,522, 1,929 | 4,450, 4,450 | 0.761, 0.778 | 0, 0 |
| 500 kbit/s | 4,106, 3,920 | 16,170, 12,170 | 0.421, 0.607 | 1, 1 |

Without any margin for a slow joiner, the medians were 50 to 280 ms lower still. On the 4,000 generated links of `BenchmarkRandomLinks`, base efficiency then rose from 79.3 to 79.5%,
no viewer got a late frame, and 21 fast viewers lost a frame either way. But of 40,000 new connections behind short queues and token buckets, 30 instead of 21 got a late frame.
With the least margin it is 25. All of those ignore Deadline (BP2). Keeping the whole margin after a lost packet changed none of them.
The rules for joiners and short queues need TCP's state, so they gain nothing behind a proxy, and the former nothing within 60 ms.

## What is still missed

- **The freeze after an outage stays at 3.6 s, and frame efficiency at 0.80.** After 2.5 s the reference chain has expired. The link must drain its queue and carry a keyframe,
  and if the cached one is too old, wait for the next. In the trace that was read, the link was busy throughout.
- **Audio lowers efficiency against an optimum that ignores it.** With its headers it takes about a tenth of 800 kbit/s, all of it from the T0 frames, and base efficiency there was 0.60 instead of 0.77 before these rules.
- **A sudden slowdown** still puts over half a second of the stream in flight, because a fast viewer acknowledges only every 250 ms. No sender can recall those bytes. A viewer with sound [now stops sooner](sudden-slowdown.md).

## In Chromium

With an empty cache at 800 kbit/s and 150 ms, `tuvalo-bench playback --case rate_800` drew the first picture after 2.8, 2.9, 2.7, 3.3, 3.6 and 4.4 s on a busy machine.
An earlier run, without these rules and the join in one connection, took 4.9 to 5.2 s. The target of 3.2 s holds for half of the runs.
