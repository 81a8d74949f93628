# Late frames on weak links

Status: current. Package: `internal/stream/scheduler`.

## Problem

`token_buckets` had up to 6 late frames in a run, and `short_queues` up to 10. Both are too rare to tune on, so a denser
mix of their five kernel links was traced: 900 viewers and about 4,700 sessions in 45 s. Seven runs had 43 late frames
on 17 viewers. The 10 viewers with a complete trace had four causes.

| Cause | Viewers |
|---|---|
| A link lost a GOP and was idle. Its bucket refilled, and the next keyframe made it look fast, just before it had been slow for 1.5 s | 3 |
| A resumer claimed a fast link that it did not have, and got 150 to 200 kB of old frames | 3 |
| A fast link slowed. It was paced at twice the stream's rate for 1.5 s more, and lost each retransmission again | 2 |
| A weak resumer was not paced, because TCP was first polled before its state was known, and next when an Ack was overdue | 2 |

The scheduler's model had none of this, because its viewers never moved. It now has a client with a standby, delivers
what is on the link after a reset, and shares the driver's deadline checks between frames.
`go test -run '^$' -bench JoinersWithAStandby` in the scheduler's package runs four such audiences.

## What was kept

Figures are from the model, and count viewers. "Varying" is that group of `short_queues`, and "failover" is a mix of weak
links with one forced failover.

| Rule | Its own effect |
|---|---|
| A link is reduced when TCP delivers under 80% of the stream for a round trip, through a queue that overflows although it is paced | Varying, of 3,000: 20 late and 1,530 reconnections become 0 and 327 |
| The same through a queue above 100 ms, unless the link has been fast and is only briefly slow | Varying, of 4,000: 644 reconnections become 426 |
| A slow link that loses a base frame is reduced | Buckets of 64 to 256 kB, of 4,000: 53 late become 1 |
| No state lies between probing and reduced. A probing link had a slow link's margins after 1.5 s | 4% more frames on varying. Fast viewers of 4,500 that lose a frame: 47 become 34 |
| The catch-up window bounds state full too, and no sustained rate counts, until the link has carried 2 s of the stream | Deep buckets, of 2,000: 9 late become 0 |
| A link that may be fast is paced at 1.5 times the stream, not at twice | Varying, of 3,000: 20 late become 14 |
| A weak resumer is polled, and stays paced until it has caught up | Failover, of 2,000: 11 late without that pacing, and 1 with it |
| On a slow link with a short queue, the reset comes one path delay before the deadline | Failover, of 5,000: 11 late become 4 |
| A viewer without a rate that has fallen behind a healthy relay resumes with half the bitrate | With the earlier reset, shapers: 11 of 5,000 late become 1 of 4,000 |
| bbr is not restarted while a segment is missing | Of 1,000 distant fast joiners each, on short queues and with 2% loss: 4 and 8 that lose a frame become 0 |
| The pacing limit does not fall while it alone holds bytes back | Ends a loop of resets on a path of 660 ms. Failover: 1.4% more frames |
| A small write that waited in the queue does not become the least round trip | A link of 1 ms was taken for 130 ms, and a property failed |

The driver also forgot every transmitted frame when one passed its check, so later frames had none.

Six rules had no effect and were removed: the zero margin of a proven rate, the margin of state full after an overflow,
that of a joiner's first flight, the small first window of state full, merging the closest writes of the send log, and
correcting the rate for a longer round trip. The scheduler still grew, from 1,418 to 1,462 lines.

## The two rows of [early pacing](early-pacing.md), alone

| Of 3,000 each: late on varying / in failovers / behind deep buckets | Late | Reconnections on varying |
|---|---|---|
| Neither | 20 / 12 / 17 | 844 |
| The earlier reset, on links known to be slow | 7 / 12 / 17 | 1,174 |
| `link_kbps` bounds the window | 19 / 14 / 17 | 835 |

The second does end the late frames of fast viewers in a failover (4 of 3,000), whose loss falls from 2.4% to 0.7%.

## What failed

| Guess | Result |
|---|---|
| Pace every weak link | 9 to 15% fewer frames on a varying link with a deep queue |
| Reset for a retransmission under random loss too | 5 to 10% fewer frames there, and over ten times the reconnections |
| The earlier reset for viewers that are owed every frame | Fast viewers of 2,500 that lose a frame in a failover: 21 become 29 |
| The reset of a reduced link allows for its queue too | No fewer late frames, and a third more reconnections |
| Measure saturation from the previous poll, or right after the first overflow | It measures TCP's recovery or an idle link. `distant_joiners` missed 213 and 148 frames on kernel links |
| Any queue shows saturation | A standby's handshake and padding fill it too. Fast viewers lost frames in 2 of 1,000 simulated fault schedules |
| The slow claim, whatever the relay's state | A fast viewer that left a throttled relay lost a GOP |
| A short queue's window does not allow for a fast link | Half the reconnections in the model, but `distant_joiners` missed 327 frames in one kernel run |
| An overflow is 15% loss, not 20%. Most figures above were taken with it | Failover, of 4,000: 7 late become 3. But on kernel links with 3% loss, efficiency is 0.62 to 0.64 instead of 0.67 |
| A first flight of at most three or four congestion windows | Failover, of 4,000: 3 late become 9 and 7 |

## Result

At `0dd0f9d`, on 8 cores, seeds 101 to 103 had no late frame in `short_queues`, and 0, 0 and 0 in `token_buckets`.
The build before it had 2, 0 and 0, and 0, 0 and 4, partly beside other load. Both viewers had moved after about 700 ms of
silence, as described below, and nothing since then addresses that. So a run can still fail.

## What remained after these rules

A joiner whose first overflow silences its connection for 700 ms moves, and claims a fast link. Its frames were fresh until
then, and a short queue does not delay the standby's answer, so the client sees what it would see of a paused relay. The next
relay owes a fast viewer its backlog at once. If that overflows the queue in turn, TCP retransmits as soon as it learns of
the loss, before the relay can reset. In the model, about one in 600 weak viewers with a failover still gets a late frame.

The model's `outages` group has 0.76% stale arrivals over six streams, and its test allows 0.8%, so a neutral change can fail it.

## The viewer's deadline

In the model, 31 of 3,000 weak viewers with an early failover and no reset got a late frame, and 26 of them had claimed
a fast link. Until a bucket is empty, no evidence contradicts that claim, and a fast joiner needs it. Three of the frames
were written at an age below 20 ms, so a bound on old backlog cannot be a guarantee either.

Only the viewer can refuse bytes that are on its link. The relay now sends Deadline before a frame's last chunk, and the
viewer closes the connection if that chunk has not arrived in time. **This shows no extra frame.** It turns a late receipt
into a reconnection, which usually loses the rest of the GOP. If the Deadline itself waits for a retransmission, the viewer
closes when it reads it, and the chunk may then already be in its receive buffer. Most tests therefore still use viewers
that ignore Deadline, so that it does not hide a worse prediction.

| Which frames have a Deadline | Result in the model, for 3,000 viewers unless stated |
|---|---|
| The next frame, from when it is selected | Over 800 false closes of fast joiners. A relay also selects old frames that it then abandons |
| Every last chunk | None late. 100 phones on kernel links reconnect 180 times instead of 0, and lose 1.2 points |
| Only frames that would be late at a quarter of the stream's rate, and short queues | 3 late among 21,000 |
| New connections, short queues and old frames | 3 late among 30,000 whose queues overflow mildly |
| **Those, and connections that lose packets** | None of those 30,000. `phone_networks`: `outages` reconnects 211 times instead of 54, and it and `varying_lossy` lose 1.3 and 1.0 points |

A fresh frame on a measured connection without loss has no Deadline. For it, the promise still rests on the prediction.

| Rule that was removed | Its own effect in the model |
|---|---|
| The reset before a retransmission | Without it, varying links reconnect 448 times instead of 668. Of 21,000 viewers that ignore Deadline, 34 get a late frame instead of 26 |
| Pacing a weak resumer | Without it, lossy phones get 1.3% more frames. Of 1,080 shaped viewers that ignore Deadline, 4 get a late frame instead of 1 |
| The claim of half the bitrate | Without it, there are 99 closes instead of 91. It had cost a fast viewer frames in seed 2457 of the simulation |

The work exposed three other faults.

- After a close, a viewer without a standby tried the relays of a lost site first, and froze for over 4 s in 10 of 161
  seeds. It now dials the same relay.
- A route that grew by a frame interval confirmed the old round trip, so a fast link stayed reduced. With a tolerance of
  25 ms, 4 of 6,000 viewers fail to recover instead of 7. The same tolerance for the handshake cost marginal links 1.6%
  of their frames. Two stricter conditions for slow time, and accepting more small samples, did not end the fault.
- Saturation was measured from a write to an idle link (seed 2986).

## Distant fast joiners

On kernel links, the first whole keyframe overflows the queue, often before any other loss. The runs below have about 900
sessions at 3,760 to 4,300 kbit/s, with round trips of 220 to 260 ms and queues of 38 to 52 ms.

| Rule for a probing link beyond 60 ms | Frames missed, seeds 1 / 2 |
|---|---|
| None | 218 / not run |
| Pace at 1.35 times the measured rate after the first loss | 155 / 156 |
| Pace at twice that rate after the first loss, and keep it in state full | 66 / 55 |
| Pace at four times the stream's rate after the first loss | 119 / 94 |
| No margin after an overflow. In the model, weak joiners then close 146 connections instead of 1 | 56 / 67 |
| **Pace at four times the stream's rate from the start** | 14 / 0 |
| The last two together | 0 / 57 |

The chosen rule cost no measurable relay CPU in these runs. In the model, weak links lose up to 0.7% of their frames, and
policed ones reconnect 381 times instead of 231. One earlier paced run inferred a policer and shed viewers. A joiner had
counted as fast after 2 s, even without a frame. It now needs state full, and none of the next 12 runs refused a viewer.

## Result with both changes

All runs are of `d6720ba` on 8 cores, with seeds from 811 on.

| Scenario | Result |
|---|---|
| `short_queues` (also seed 702), `token_buckets`, `weak_failover`, `weak_buckets` | All 13 runs pass, with no late frame |
| `distant_joiners`, `fast_short_queues` | 3 of 3 and 2 of 2 pass |
| `phone_networks`, `two_relay_pauses`, `pause_before_start` | One run each passes |
| `weak_links` | No violation. It misses 4 of 20 expectations, as does `3c65ee8`, and no group's efficiency is lower |
| `distant_failover` | Three fresh seeds pass. With its own seed, one nearby joiner missed 29 frames before any fault, without a reconnection. Its relay was silent for 410 ms then, and a compiler shared the cores. The cause is not confirmed |
| 20 generated links, seed 81731 | No violation, against 20 late frames on `3c65ee8`. Mean efficiency is 0.70 against 0.69 |

Two generated links with deep, brief dips and queues near one round trip have 0.36 and 0.24, where `3c65ee8` has 0.46 and
0.47. They had 0.34 and 0.25 before these changes. The rules for [short queues](driving-tcp.md) are the probable cause.

## After the audit

[The ninth audit](audit.md#the-ninth-audit) found that Deadline gives viewers no more frames, and that clients which ignore it got 13 late frames in six runs, against 3
before. **So a count of 0 no longer shows that the relay predicted correctly.** Two removals were therefore tried in reverse.

| Restored | Its own effect in the model | Kept |
|---|---|---|
| The relay's reset before a late retransmission | None on the tail-drop property. It needs nothing from a client | Yes, with its test |
| The pacing of weak resumers | None on that property either, and one viewer no longer recovered after its link did | No |

Neither the outage case nor the tail-drop property passes with viewers that ignore Deadline. In the latter, 4 of 1,080 such viewers get a late frame, all on links of 76 to
87 kbit/s, and 1 if no Deadline is sent. With the reset, `short_queues` and `token_buckets` passed with seeds 901 to 903, and `weak_failover`, `phone_networks`,
`distant_joiners` and `distant_failover` once each. Its effect on clients that ignore Deadline was not measured on kernel links.

The audit's `alternating_relays` loses frames too. By reading, a distant viewer doubles the delay before its next standby after each failed dial, so an outage of 8 s can leave
it without one for 16 s. A lower limit was not tried, because the same delay protects a full relay from handshakes.

`weak_links` then missed 2 of its 20 expectations. `mixed_audience` missed four on 16 cores beside two other scenarios, without a violation,
and passed alone. There its phones reconnected 647 times, against 6 on `2419427`, and one relay received 236 MiB instead of 147. Deadline therefore costs much on links with outages.
