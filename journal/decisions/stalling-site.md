# A site whose only machine stalls

Status: current. Package: `internal/stream/fanout`.

## Problem

In [the tenth of the peak](peak.md), one machine ran two relays and their 2,300 viewers, and lost half of its CPU time. One relay had all viewers since the other's
restart. They left for other sites, through that machine's costly tunnel, and froze for up to 21 s.

The reproduction has one such site on 8 cores, and a second site without viewers on other cores. One relay is killed for 10 s. Later, a real-time process on each
of the 8 cores takes 60% of its time, in simultaneous stalls of up to 150 ms. It has no tunnel, so it shows the viewers' departure and not the long freezes.

## Causes and changes

| Cause | Change |
|---|---|
| A standby that went to another site during the outage stayed there, so every later move left the site | After PeerAvailable, the viewer renews its ticket once and replaces that standby |
| The load generator skipped the relay at which a viewer had joined, and did not name the site. With the other relay dead, it got a ticket from another site, which then counted as the viewer's own | It names the site, as the manual requires, and avoids only a server that has not answered |
| The restarted relay stayed empty | A relay that was alone [asks up to half of its viewers to move](../../docs/overload.md#a-second-relay-in-a-site) |
| A viewer that was asked to move dialed another site if its standby was 30 ms late | That early dial no longer applies to `draining`, because frames still arrive |
| Only a late timer excused a source's lag, and it misses the stalls of other cores | A relay that has lost 15% of its CPU also subtracts the withheld share. Only a unit test shows this |

| One run each | Fast viewers' frames from the other site | Their worst freeze | Their p99 frame age |
|---|---|---|---|
| Before | 7 to 10% | 1,104 ms | 348 ms |
| With the product's changes | 6 to 7% | 905 ms | 227 ms |
| Also with the load generator's | 0 | 784 ms | 239 ms |

No fast viewer missed a frame. All three runs were invalid, because such stalls exceed the load generator's limit of 100 ms. The first was 10 s shorter.

**Wrong guess.** The standbys were expected to explain all departures. The second row showed that the load generator caused many of them.

The sharing is limited to a second relay, because a viewer moves to its standby. Among more relays, that is mostly another survivor.
Two viewers on links of 1.8 times the bitrate once moved to a relay just as it was partitioned, and missed 60 frames each. Links below 2.5 times now stay.
The loaded relay had a utilization of only 0.22, as it counts batched writes, so a first threshold of 0.2 was nearly too high.

The hand-over first selected every viewer on a good link. A review found that a client which cannot resume would then wait for a keyframe without any fault.
A relay cannot see whether its viewer has a standby, so clients now declare `accepts_rebalancing`.

## The cost of an edge

The 2,300 viewers receive about 58,000 frames and 600 MB per second. Encryption, decryption, the checksum and the kernel's copies and page clearing
need about 0.7 cores, by the profile. The rest is paid per message: the kernel's TCP path, wake-ups, and state that has left the cache.

| Two alternating runs each | Before | After |
|---|---|---|
| Load generator, cores | 1.9, 2.0 | 1.5, 1.4 |
| Both relays | 1.7, 1.8 | 1.8, 1.7 |
| The edge, with the harness | 3.7, 3.9 | 3.5, 3.2 |
| Fast viewers' p99 frame age if 55% is taken in independent stalls of up to 20 ms | 84, 92 ms | 70, 45 ms |

`crypto/tls` took 23% of the load generator's time, and copied each byte twice. `tlsrecord.Opener` takes 8%, and still authenticates every record.
The viewers' state is also prefetched, which was not measured by itself. System calls are 59% of a relay's time, so only fewer writes would save much there.
Batching on a relay that is not busy was rejected without a run: it holds frames to an age of 88 ms, which leaves nothing of the 100 ms for a stall.

## Joiners

The next run of the tenth had no collapse. It showed two effects on joiners.

**The first frame.** Its p99 by edge was 700 to 860 ms up to 4% of withheld time, 930 to 990 ms at 17%, 1,341 ms at 27%, and 2,284 ms on the machine that once lost 71%.
The joiners' margin for stalls adds directly to the wait for a keyframe. It is now 0 up to a predicted stall of 200 ms, and unchanged from 400 ms.
In the scheduler's simulation, stalls of up to 400 ms then cost none of 18,000 joiners a frame. On a host that loses half of its time, frames still precede the first frame's limit.

**A failover just after the join.** Two viewers moved to the other relay of a stalled machine, got only about 0.2 s of video in 1.3 s, and lost frames. Older viewers lost none.
A joiner claims a fast link unless its standby's Pong has waited in a queue, and a Pong that the relay sent late counted as such. Only the delay after the Pong's server time now counts.
That this was those viewers' cause is inferred from their rate, and was not reproduced on real processes.

## Still open

With viewers on other cores, two relays of one core each had 1,150 viewers and lost 70% in simultaneous stalls. With one pattern of stalls, no fast viewer missed a frame.
Another begins with 0.8 s in which 89% is taken. Viewers then move to their standby, which answers first but is equally far behind, and only then to the other site.

| Frames that fast viewers missed, and their reconnections. One run each | The first pattern | The second |
|---|---|---|
| A standby reports `starved` beyond a utilization of 1.1 | 0; 1,917 | 27,951; 5,214 |
| Beyond 0.8 on a relay that has lost CPU time (not kept) | 0; 1,743 | 17,278; 4,573 |

The stricter limit does not end the loss, and would keep viewers on a starved relay while all hosts are slow.
After a relay's restart, the second pattern cost 2,873 frames, and none before these changes, when many standbys were still in the other site.

Shedding one second after a request to move is unchanged. It occurred in none of the five runs of the new code with viewers on other cores.

A distant viewer's first frame has a p99 of 4.1 s in `relay_scaling`, and 4.5 s in `tight_failover`, before any relay with viewers fails. By the code, it takes the join's
round trips, three more until a standby would be warm, and up to a GOP. An earlier start would lose frames in an early failover.
