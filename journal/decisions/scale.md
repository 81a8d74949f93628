# What broke on many machines

Status: findings. Package: `internal/testing/bench/runner`.

The test machines are virtual, with 2 to 8 cores whose speed differs by up to a factor of two. Their traffic passes
through a user-space tunnel.

## The packet rate, not the cores

The plan for the full count was 120 relays with 8 cores and 2,500 viewers each, at a tenth of the bitrate. Four such relays
collapsed at 40 to 60% CPU: fast viewers got 12 frames per second. The tunnel has one queue and one reader per machine,
which saturates at 85,000 to 125,000 packets per second in both directions together, whatever the core count.

| Attempt, 2,500 viewers per relay | Packets per viewer and second | Fast viewers' frame rate |
|---|---|---|
| Defaults | Not recorded | 11 to 12 |
| `--coalesce-delay 40ms` | 49 | 12 to 13 |
| `--coalesce-delay 68ms` | 45 | 13 |
| The same, with segments of up to 9 kB | 36 | 30, but 1,346 frames missed while viewers joined |

Coalescing at first saved nothing, because the load generator clamped the segment size of the scaled links to 1,448
bytes and the tunnel has no segmentation offload. Even the last row has no room for a failover or a slow machine. So
these machines cannot carry 300,000 viewers on 120 relays, and more, smaller ones are the only way to more viewers.

The collapse also shows a limit of the product. A relay whose own network is saturated sees only slow viewers, so it
keeps admitting, and can even report a struggling majority. It needs `--max-egress-mbps` or `--max-viewers`.

## Rehearsal on 14 machines

`scenarios/rehearsal.yaml`, with `--coalesce-delay 35ms`:

| Conditions | Frames missed by 3,076 fast viewers | Worst freeze | `late` |
|---|---|---|---|
| One site | 0 | 873 ms | 13 |
| 80 ms and 0.5% loss between two sites, a one-way partition, wall clocks 7 minutes ahead and 4 behind | 677 | 2,304 ms | 30 |

Every other counter was 0. The examples of missed frames all follow the partition of a relay in the second site. Its
lag limits were 400 ms longer, and its viewers then needed five round trips of up to 130 ms. The late frames on one site were
on links of 65 to 103 kbit/s, and led to wider margins on narrow links.

## 140 machines

A request for 256 machines failed, so the first runs used 140, at a median CPU use of 86 to 88% as measured from outside.

| Run | Violations | Fast viewers' p99 frame age |
|---|---|---|
| 120 relays on 61 machines, 2,000 matches, 70,000 viewers, bitrate ÷ 10. Invalid: two machines never started | `late` 67, `fast_frame_loss` 722, `bitrate_decrease` 16 | 154 to 192 ms |
| 68 relays, 200 matches, 30,000 viewers, full bitrate | `late` 437, `fast_frame_loss` 92,528, `bitrate_decrease` 1 | 256 to 274 ms |

Both saved and replayed every frame, 8.7 million in the first. In the second, the losses were on relays whose machines
dropped packets in the tunnel's queue. In the first, the checker counted the viewers of the missing machine as present,
which probably explains the bitrate decreases of small matches. Its other violations were the scheduler's: about one fast
joiner in 3,000 started from the cached keyframe and then skipped to the next one
([weak-link-policy.md](weak-link-policy.md)).

## 256 machines

Starting 147 machines and adding 109 worked. With one relay per machine and the scheduler's fixes, both runs were valid;
75,000 viewers at a tenth of the bitrate had `fast_frame_loss` 1,102, and 30,000 at the full bitrate had 4,301 and `late` 103. What remained was concentrated on single machines:

- At a tenth of the bitrate, `late` fell to 0. All ten examples of lost frames were viewers on two of the 109 viewer
  machines, between 53 and 62 s, on ten different relays. A stall of those machines' tunnels is the likely cause, but
  was not shown.
- At the full bitrate, every missed frame was on one relay, whose machine lost 45% of its CPU time to its host. The relay
  kept its viewers, because its lag behind its parent stayed small. A relay that redirects viewers when most of its
  formerly fast ones slow down together would cover both this and a saturated network ([saturated-relays.md](saturated-relays.md)).

## Fewer packets

The full count needed fewer packets per viewer. These are per second, both directions, for 250 kbit/s on loopback:

| `--coalesce-delay` | Fast | Phone | p99 frame age of fast viewers |
|---|---|---|---|
| Off | 50 | 45 | 9 ms |
| 140 ms, for fast viewers only | 22 | 42 | |
| 140 ms, for all | 22 | 37 | 137 ms |
| 180 ms, with acknowledgements and the scheduler's timers spaced to match | 17 | 19 | 184 ms |

So these machines cannot meet the p99 limit of 100 ms with all viewers. Rehearsals with 30,000 viewers and the peak's faults:

| Relays | Change | Result |
|---|---|---|
| 12 | The third row's policy, at 150 ms | The first crash took every relay over its packet limit. Viewers then acknowledged and reconnected more often, and it did not recover |
| 12 | The fourth row's, at 170 ms | It survived two faults. The third put 3,800 viewers on a relay: `late` 520, `fast_frame_loss` 5,615 |
| 14 | Two more relays, because three faults among 12 add far more load than among 120 | `late` 5, `fast_frame_loss` 618 |
| 14 | Phones try fewer other relays | `late` 0, `fast_frame_loss` 921 |

In the last two, the viewer indexes of all ten examples of lost frames were equal modulo the number of viewer machines. So
they were on one machine, which looked healthy. A trace showed segments arriving 210 ms apart. In the last run, that machine had
Linux 6.18 and its neighbor 7.3. The two machines of the earlier run may have had the same cause. Machines with
6.18 were then used only as relays.

## 300,000 viewers

`peak_full_counts` ran once, on 255 machines, most with 5 cores: 120 relays, and 109 for viewers, of which one did not start. It collapsed about 60 s in,
as the last viewers joined and before any fault. The rehearsal had overstated the machines: with 30 peers, a relay's
tunnel carried 65,000 packets per second on about half of its machine's CPU, and with 255 peers, two sampled relays slowed at
66,000 to 76,000 although CPU was left. Fast viewers got 0.6 frames per second until the end, which was a fault of the
product ([cluster-overload.md](cluster-overload.md)). The coordinators were overloaded too, so the final replay did
not finish, and the run says nothing about the archive.

`peak_full_bitrate` followed at once on the same machines, which was a mistake: packets of the collapse were still queued.
Two viewer machines measured their clock offset 220 and 240 ms wrong, which made 270 frames look late. A third had
not received its host list, so the run is invalid. No fast viewer missed a frame, although some relays lost up to 19% of
their CPU time. The harness now repeats a poor first measurement. An attempt with 150,000 viewers did not start, for a reason
that was not recorded.

## Rehearsals with overload protection

The large runs were not repeated, for lack of machine time. On 31 machines, `rehearsal_bitrate` passed, and `rehearsal_density` had no missed
frame and one late one. None of those machines had Linux 6.18, so the larger receive buffers remain untested there.

The first attempt to overload them, with 70 ms of coalescing, failed: no fast viewer missed a frame. So the tunnels of 31 machines carry far more
than those of 255, and a rehearsal cannot size the large run. That run had 110 late frames. All but 4 were on one viewer machine, whose clock probes and
retransmissions suggest a stall. Relays with 3 cores and no coalescing were overloaded. All 14 limited their new matches, fast viewers got 22 frames per second, and every
frame was replayed. The previous version was not run beside it. Viewers made 457,000 connection attempts, weak viewers fell to 4.4 frames per
second, and 4,533 frames arrived late. Fewer attempts during an overload are the next thing to try.

## 120 relays on one machine

[origin-cost.md](origin-cost.md) has the changes that made `wide_tree` pass. Before them, no run was valid: the load generator fell behind for 1.3% to 33% of the time, against a limit of 1%. The last
three had a p99 frame age of 124, 338 and 253 ms, and the first and third of them no violation. Each origin needs 2.7
cores for 1,000 matches. Merging each encoder's save acknowledgements over 80 ms was meant to lower that by a fifth. In alternating
runs without viewers it gave 4.94 / 4.96 / 4.91 cores against 5.17 / 5.18 / 5.20 per origin, and raised p99 save latency from
28 / 54 / 24 ms to 113 / 110 / 110 ms. It was removed.
