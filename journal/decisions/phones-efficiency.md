# More frames for phones

Status: current. Package: `internal/stream/scheduler`.

**Problem.** The phones of `main_job` had a frame efficiency of 0.78 against a target of 0.83, and fell below the scenario's limit of 0.77 as a relay filled.
A link of 500 kbit/s carried little more than half of the base frames that fit.

**Method.** The scheduler's model got a driver that runs a reduced viewer 80 ms late, as a full relay does. That alone lowers the efficiency from 0.795 to 0.773.
The links were those of `main_job`, `weak_links`, `phone_networks` and `short_queues`, with 100 to 400 viewers each, and the 2,000 generated ones of `BenchmarkRandomLinks`.

## Each rule by itself

| Rule | Its own effect in the model |
|---|---|
| The window of a reduced link grows by the mean delay with which acknowledgements are read. It replaces the jitter, and applies to short queues too | With the late driver, frame efficiency 0.776 to 0.782 with outages, 0.61 to 0.69 behind a policer, and 0.54 to 0.61 at 3% loss |
| Twice that delay does not count as lag when a T1 frame is chosen | With the late driver, 0.782 to 0.791 with outages. Base efficiency falls by about a point, and the median age rises by 30 to 60 ms |
| A slow link keeps its rate through an outage. The next sample replaces it, and no frame is completed before that | 0.794 to 0.798, and a median longest freeze of 3,570 instead of 3,740 ms |
| A chunk that takes a link over 100 ms waits until the link is almost idle | At 500 kbit/s, base efficiency 0.62 to 0.80, and the median longest freeze 5.5 to 3.6 s |
| Omitting a keyframe must gain a third of the GOP, instead of 250 ms | Never omitting one changes no efficiency at a GOP of 2 s, and shortens the longest freeze at 800 kbit/s from 1,957 to 1,400 ms. On generated links with short GOPs it costs 3.5 points, and this rule at most 0.1 |
| A T1 frame's size weighs more: 1,300 and 800 ms instead of 930 and 500 | 0.1 to 0.6 points |

At 500 kbit/s, three chunks of 8 kB had overflowed a queue of 300 ms at each keyframe. That loss of 5% kept a margin of 300 ms in force, and was too low to count as a short queue.

## Together, on seeds that were not used for tuning

Each cell is before and after. The first four rows are `BenchmarkPhones` with `-first-seed 61000`.

| Link | Base efficiency | Frame efficiency | Longest freeze, median in ms | Median age, ms |
|---|---|---|---|---|
| Outages | 0.862, 0.867 | 0.799, 0.805 | 3,526, 3,436 | 275, 288 |
| Outages, late driver | 0.846, 0.844 | 0.777, 0.800 | 3,715, 3,554 | 296, 343 |
| 800 kbit/s | 0.779, 0.783 | 0.681, 0.684 | 1,815, 1,450 | 1,117, 1,113 |
| 500 kbit/s | 0.619, 0.805 | 0.519, 0.674 | 4,845, 3,400 | 1,380, 1,455 |
| 16 groups of the scenarios | 0.862, 0.866 | 0.765, 0.773 | 1,757, 1,654 | 474, 476 |
| Those with the late driver | 0.805, 0.823 | 0.701, 0.740 | 2,070, 1,870 | 512, 522 |
| Generated, `-first-seed 62000` | 0.804, 0.804 | 0.746, 0.751 | | 347, 357 |

Writes per second are unchanged, except at 500 kbit/s, where they rise from 6.1 to 6.9. With the late driver, and on generated links, there are 15 to 19% more reconnections.

## On kernel links

Each figure is one run on a shared machine, and the phases of the streams differ between runs by enough to move an efficiency by about a point.

| Run | Result |
|---|---|
| `main_job` on 20 cores | It passes. Phones have a frame efficiency of 0.791, a median longest freeze of 3,625 ms, 384 reconnections, and first frames of 1,546 ms at the median and 6,103 at p99. Fast viewers have 271 and 840 ms. No relay was full, so the late driver's gain is shown only in the model |
| The links of `weak_links`, `phone_networks` and `short_queues`, with 20 to 50 viewers each | No violation on `6194cdb`, before these rules, or with their first version. Before them, frame efficiency was between 2.1 points below and 0.3 above that of `6194cdb`. With them it is 0.4 to 3.7 above. At 3% loss, 40 viewers reconnected 8, 18 and 32 times |
| 500 kbit/s in those runs | Base efficiency 0.34, 0.67 and 0.74 |
| `slow_phones` at full size, with that first version | 11 of 12 expectations. `partial_three` has a base efficiency of 0.69. `audio_only` misses 1.97% of its sound, and may miss 2% |
| `link-combinations --seed 55217 --duration 50s`, before and after | No violation, and a mean frame efficiency of 0.79 in both. Single links change by up to 0.02 either way. The median longest freeze is 1,372 and 1,325 ms |
| Chromium at 500 kbit/s | `6194cdb`: 87 to 97% frozen, at 0.4 to 1.3 frames/s, in three runs. Now: 71 to 77%, at 1.7 to 2.3, in four. An earlier figure of 52% was for another stream, a real game |
| Chromium at 800 kbit/s | `6194cdb`: 46 to 50% frozen, and a first picture after 4.9 to 5.0 s. Now: 11 to 18%, and 2.7 to 5.0 s |

## What failed

| Guess | Result |
|---|---|
| A larger window alone hides a late driver | 0.5 of the 2.2 points, and stale arrivals near their limit. The rest was T1 frames shed for a lag that the link had not caused |
| Choose T1 frames by the lag that is predicted for the end of the GOP | The same trade of base frames for T1 frames as a larger budget |
| Pace every reduced link | Up to 7 points fewer on lossy links, whose held bytes look like a queue |
| Pace whenever the present rate is low | 1 point fewer on generated links, because a queue carries a link through the end of a dip. The rule now uses the highest sustained rate |
| Pace without further evidence | A round trip that is underestimated then confirms a low rate for good. The first two chunks are exempt, and TCP must show a queue. The latter also lowered the late frames of clients that ignore Deadline on varying short queues from 8 to 5 of 6,000; it was 6 before |
| No larger window for keyframes on a narrow link | 0.30 instead of 0.61 at 500 kbit/s and 150 ms. The first flight still overflows |
| No Deadline for old frames on a steady, slow link | 14 instead of 31 reconnections, but 1 of 1,500 weak resumers got a late frame |
| A joiner pauses before the next keyframe, or counts as slow up to 1.2 times the stream | Under 10 ms of the median first frame |
| A smaller first flight for a joiner with sound | At 150 to 250 kbit/s, the sound starts after 2.0 s instead of 2.7. But the median first frame at 1,300 kbit/s takes 1,494 ms instead of 1,207 |
| A joiner's least margin of 150 ms instead of 330 | 90 ms of the median with outages. [It costs late frames](slow-joiners.md), so it was not kept |

## The targets that remain missed

- **A frame efficiency of 0.83.** The link already carries presented frames for 88% of its capacity. The optimum also knows every outage, ends 2 s behind, and prefers small T1 frames to
  base frames. A T1 budget of 1,200 ms with the old cost imitates it and reaches 0.825, but loses 4 points of the base frames, which lengthens the freezes. That is worse to watch.
- **A median longest freeze of 3.2 s.** A sender that learns of an outage's end one round trip later, has nothing in the queue and needs no margin, has 3,227 ms on these links. The outage takes 2.5 s, and the rest is that round trip, a keyframe, and the wait for one that can arrive in time.
- **Half the reconnections.** The relay's failure moves a quarter to a third of the phones, which is about the whole target. The others are new connections that meet an outage while their frames have a Deadline, which [no sender can do without](../bugs/bp2-late-frames.md).
- **First frames.** Without handshakes, the model's median is 1,020 ms. The handshakes add three round trips, or six for a join that gets only a ticket. The p99 is a viewer whose first keyframe meets an outage.
- **`partial_three` of `slow_phones`,** with a base efficiency of 0.85. The optimum ignores audio, and the client's rule that the uplink's delay counts as age. With both, the optimum itself has 0.90.
- **At most 10% frozen at 800 kbit/s.** No GOP is missing any more. A GOP's last picture, from about 0.7 s into it, is drawn at the player's limit of 1.8 s, and a keyframe of mean size arrives at an age of 1 s. That leaves 0.5 s, so each larger keyframe causes a freeze.
- **A first picture within 3.2 s there.** The page's socket opens after 1.75 s. The target then holds only if the cached keyframe is young enough, and otherwise the viewer waits for the next.

## Open

In the model, some joiners at 150 to 200 kbit/s never receive anything: their first chunk takes longer than the silence timeout, so they move to the standby again and again.
The model's standby is always ready, whereas a real one needs a handshake through the same queue. On kernel links, 60 such viewers reconnected 22 times, a relay's failure included.
