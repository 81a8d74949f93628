# Node utilization

Status: superseded by [one overload controller](overload-controller.md). Package: `internal/stream/overload`.

## Problem

A relay enforced its uplink only with a flag, reserved the measured bitrate of a still picture, and on a network with real round
trips lost frames without refusing anyone. Relays and origins had separate code for the same decision. Both now list their resources
in one `utilization.Meter`. Every figure below is one run on a shared machine whose speed varied by about a third.

## Learning the uplink

| Signal | Outcome |
|---|---|
| Many fast viewers are delayed at once | The previous estimate. Viewers can forge it, and leaving looks the same, so it could refuse nobody |
| Pongs from the parent | Not built. They wait for both processes, so lack of CPU would look like a full link |
| The share of probes that find a queue | Not built. On paper it reads 0.62 at a load of 0.8, because short queues are below the noise |
| Bytes sent between two probes that both found a queue, over the time between their departures. A probe is a SYN, timed by the kernel | Chosen |

Behind 400 Mbit/s, the estimate stayed between 370 and 413 in most runs, with one dip to 337, and existed before the link was full. After
a sudden limit of 80, 60 and 30 Mbit/s, the estimates at the first shedding were 76, 57 and 37.

Wrong guesses, in order:

- **Written bytes less unsent bytes** counted the discarded queues of closed sockets as sent, and read 90 to 160 for a link of 30. Sessions now
  count what has left their socket, and ask the kernel as soon as a probe is overdue: 29 to 50.
- **Decaying each sample** gave a keyframe's bytes less weight than their later correction. The estimate went from 402 to 585 to 323, and 24
  viewers were shed for nothing. A busy period now has one weight.
- **Viewers' smoothed round trips** were to show that the queue is on the uplink. Delayed acknowledgements raised them too, so
  in `undersized_links`, which throttles only inbound links, every relay shed most viewers (5 to 10 frames per second). Sessions now time single writes,
  and a few prompt acknowledgements refute the queue. No relay of that scenario then learned a limit.
- **`bytes_sent` in TCP_INFO** counts a packet each time that the host's own queue drops it: 243,840 for 80,000 bytes, without a retransmission.

Once most viewers had left a saturated relay, joiners were admitted into its remaining queue, and `saturated_relay_joins` had 118 and 59 violations. With new
viewers refused for 4 s after shedding, it had none.

Asking viewers to move before closing them was not built. With a standby, a close costs them one round trip, and frees the link at once.

## CPU

On the WAN network the event loops took a third of the core's busy time, and interrupts most of the rest. The model now shrinks only the loops'
time by batching. One core, 200 viewers and then 1,000 more within 2 s, with bbr and no host settings; and two cores on loopback, with 1,200 joins per second:

| Version | WAN | Loopback, of about 4,100 that fit |
|---|---|---|
| Subtract the nominal cost of handshakes and of surplus writes | Admitted in every cheap second, up to 468, and shed three times. 9,426 frames missed | |
| Also remember the demand at which the node was full | 0 missed | 2,247: the cost of joining was remembered as the limit |
| Also scale both costs by the loops' speed, and remember only after 1.5 s | 11,681 missed: interrupts made the machine look slow, so joins were discounted too much | 4,078 |
| Also take the interrupts' share out of that speed. Chosen | 0 missed | |

In capacity trials on loopback, the third version and the previous model admitted 4,300 and 4,206 of 4,300 viewers, 3,943 and 3,890 of 4,800, and 3,916
and 4,150 of 5,300.

Shedding first began at a lasting delay of 200 ms. With bbr for all viewers, a relay then shed about 130 of 617 viewers while it still sent the whole bitrate
at a delay of 300 to 450 ms, which caused 13,243 violations. At 500 ms, two runs with other seeds had none.

Origins keep their nominal costs. Their CPU use is 50% at a tenth of their capacity, and no counter shows what batching would save.

## The downlink

`undersized_links` with seed 19. The release's clients had no standby. None of the later versions meets all of its expectations (25 and 0.95).

| Version | Frames per second | Base efficiency | Never admitted |
|---|---|---|---|
| `8af61b8` | 28.4 | 1.00 | 0 |
| Its detector and limiters, with standbys and the new scheduler | 11.4 | 0.70 | 0 |
| The shared delay filter and learned limit instead | 16.2, 13.3 | 0.84, 0.82 | 3, 0 |
| Also no new match once a third lag by 300 ms. Standbys had doubled the matches within a second | 23.1, 20.7 | 0.97, 0.93 | 5, 8 |
| The same from 150 ms, and T1 is removed only for lag beyond the queue's delay | 25.4 | 0.91 | 19 |
| Also one match in 2 s for new viewers. Chosen | 23.6, 23.2 | 0.91, 0.94 | 2, 1 |

Some viewers still got no frame for 30 s. A standby reported a healthy match that its relay would refuse to start, so the viewer closed its
connection for nothing, and its cursor then excluded it from the rate for new viewers. Such a standby now reports `starved`, and that rate
covers every viewer without a connection. Both together, in three runs before and two after:

| | Longest freeze in s | Reconnections | Frames per second | Base efficiency | Violations |
|---|---|---|---|---|---|
| Before | 29.7 to 29.8 | 1,334 to 1,872 | 22.8 to 24.1 | 0.90 to 0.97 | 379,000 to 397,000 |
| After | 10.5, 10.0 | 461, 573 | 23.4, 23.4 | 0.98, 0.93 | 410,000, 427,000 |

So the moves were not the cause of the low frame rate. Skipped frames counted as lag, also those that the relay had asked its source to omit,
so removing T1 from one match was a reason to remove it from the next. The downlink now ignores them. Three runs then gave 24.1, 27.0 and 26.0 frames per
second, and base efficiencies of 0.96, 1.00 and 0.97. `starved_cluster` rose from 17.7 to 30.0 in one run each, on a shared machine where `8af61b8` had 29.9.

## Placement

A viewer's cost was taken from a relay's report only from 200 viewers on, more than a small uplink holds. Refusing costs a relay a
handshake, so tickets say when the cluster is full.
