# Node utilization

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

Origins keep their nominal costs. Their CPU use is 50% at a tenth of their capacity, and no counter shows what batching would save.

## Placement

A viewer's cost was taken from a relay's report only from 200 viewers on, more than a small uplink holds. Refusing costs a relay a
handshake, so tickets say when the cluster is full.
