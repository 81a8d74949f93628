# What broke on many machines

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
[docs/performance.md](../docs/performance.md) has the figures. What remained was concentrated on single machines:

- At a tenth of the bitrate, `late` fell to 0. All ten examples of lost frames were viewers on two of the 109 viewer
  machines, between 53 and 62 s, on ten different relays. A stall of those machines' tunnels is the likely cause, but
  was not shown.
- At the full bitrate, every missed frame was on one relay, whose machine lost 45% of its CPU time to its host. The relay
  kept its viewers, because its lag behind its parent stayed small. A relay that redirects viewers when most of its
  formerly fast ones slow down together would cover both this and a saturated network. That is not built.

300,000 viewers were not run. Machines with 690 viewers were already at 78% CPU, 2,048 cores would have put about 1,250 on
each, and the smaller run was not clean.

## 120 relays on one machine

No run of `wide_tree` was valid: the load generator fell behind for 1.3% to 33% of the time, against a limit of 1%. The last
three had a p99 frame age of 124, 338 and 253 ms, and the first and third of them no violation. Each origin needs 2.7
cores for 1,000 matches. Merging each encoder's save acknowledgements over 80 ms was meant to lower that by a fifth. In alternating
runs without viewers it gave 4.94 / 4.96 / 4.91 cores against 5.17 / 5.18 / 5.20 per origin, and raised p99 save latency from
28 / 54 / 24 ms to 113 / 110 / 110 ms. It was removed.
