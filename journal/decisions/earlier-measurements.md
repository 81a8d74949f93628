# Measurements of the first three versions

Status: findings. Package: `internal/testing/bench/runner`.

These are the figures of the manual at `8af61b8`, the third version. The scheduler, failover, admission and replay have been replaced
since. The checker of these runs exempted frames that were lost around a fault ([strict-checker.md](strict-checker.md)), and capacity
was measured on loopback. [docs/performance.md](../../docs/performance.md) has the current figures, and the later run of the unscaled peak.

Unless stated otherwise, figures are from 32-core AMD EPYC virtual machines, over TLS on loopback, with 2.5 Mbit/s
matches. Speed varies by 10% or more between runs. Values separated by slashes are separate runs.

## Targets that are missed

| Target | Result | Limit |
|---|---|---|
| Twice Nchan's viewers per core, then three times | 1.98 by medians; 1.70 in the quietest round | The latency tail after keyframes |
| 25 KiB of RSS per viewer | 17 KiB per added viewer, 34 KiB with the fixed part | 83 MiB of runtime and rings |
| `wide_tree` passes | One of the three latest runs passed, and two were invalid | It needs nearly all of 32 cores |
| 300,000 viewers without a violation | The one run collapsed. A tenth of it now has one late frame | See [many machines](#many-machines) |
| No late frame under overload | 4,533 in `rehearsal_overload` | The relay cannot recall bytes from a full network |
| No missed frame in `loaded_failover` | 216 | The other relays have little spare CPU |

## Viewers per core

`tuvalo-bench capacity` finds the largest audience on two pinned cores with a p99 frame age of at most 100 ms, no loss and
no violation ([method](../../internal/testing/bench/README.md#capacity)). The machine was otherwise idle, but its host had other guests.

| `--peer nchan --runs 1`, alternating | Tuvalo | nginx + Nchan | Ratio per round | Of medians |
|---|---|---|---|---|
| `7ba652d`; virtual CPUs waited 119 / 2 / 13 s for the host | 2,190 / 2,685 / 2,825 | 1,355 / 1,580 / 1,290 | 1.62 / 1.70 / 2.19 | **1.98** |
| `43a72a4`; they waited 1,318 / 346 / 90 s | 185 / 1,660 / 1,660 | 835 / 860 / 860 | 0.22 / 1.93 / 1.93 | **1.93** |

The search that gave 185 ended because the load generator fell behind. Tuvalo used cubic, and Nchan the system's bbr.

With `--mixed` (a third on phones, with churn), a core served 2,310 / 2,200 viewers at `0c28fc3`, and on another day
1,425 / 1,660 / 1,745 at the baseline, `c082f8c`. The following was measured before `5f04de5`. With both systems on cubic, a viewer-frame at
capacity cost Tuvalo 11.4 to 14.0 µs and Nchan 20.1 to 21.4 µs.

- **Viewers on loopback use cubic, but distant ones use bbr**, whose pacing costs more. With 2,300 mixed viewers per core, p99 was
  128 to 145 ms on bbr and 74 to 119 ms on cubic. Expect a lower capacity in production.
- CPU use nears 100% at about 60% of capacity, because writes then grow instead. Admission allows about 3,000 viewers per
  core, without loss but with a p99 above 100 ms.
- RSS is 103 MiB at 1,170 viewers and 167 MiB at 4,980. Sending a frame allocates nothing; `crypto/tls` allocates two small
  objects per acknowledgement.

**Roofline.** At three frames per write, the most that 100 ms allows, a viewer-frame costs 11 µs, which gives about 3,050 viewers
per core. AES-GCM is 22% of that and the kernel's copy 10%. A write also runs the receiver's TCP input on loopback.
Tuvalo's median in the first row is 88% of that limit.

## Scenarios on one machine

`tuvalo-bench run scenarios/NAME.yaml --seed N`, at `8ecc52f`. No valid run in this table had a violation. The last three columns are for fast
viewers. Scenarios with fewer than 3,000 viewers and the first `rolling_restart` shared the machine, on 10 cores each.
The [audit](../../audit) has its own results.

| Scenario | Seeds | Expectations | Frames missed | Worst freeze, ms | p99 frame age, ms |
|---|---|---|---|---|---|
| `archive_faults` | 7 | pass | 0 | 81 | 11 |
| `bitrate_control` | 6 | pass | 7,143 | 2,386 | 44 |
| `congested_link` | 5 | pass | 0 | 885 | 25 |
| `coordinator_wipe` | 14 | pass | 0 | 1,124 | 12 |
| `keyframe_storm` | 3 | pass | 31,998 | 1,053 | 29 |
| `mixed_audience` | 1 | pass | 0 | 90 | 14 |
| `origin_faults` | 11 | pass | 0 | 2,513 | 42 |
| `relay_failover` | 4 | pass | 0 | 578 | 16 |
| `resume_1000` | 12 | pass | 0 | 418 | 20 |
| `resume_8000` | 12 / 601 / 602 | pass / pass / pass | 0 / 0 / 0 | 966 / 963 / 981 | 62 / 74 / 74 |
| `rolling_restart` | 13 / 13 | **invalid** / pass | 3,839 / 0 | 2,814 / 221 | 676 / 22 |
| `saturated_relay` | 18 | pass | 0 | 997 | 37 |
| `saturated_relay_joins` | 18 | pass | 0 | 808 | 19 |
| `slow_sockets` | 2 | pass | 0 | 89 | 24 |
| `weak_links` | 8 / 601 / 602 | pass / pass / pass | 0 / 0 / 0 | 436 / 337 / 320 | 124 / 134 / 124 |
| `wide_tree` | 9 / 601 / 602 | **invalid** / pass / **invalid** | 0 / 0 / 56 | 788 / 484 / 1,353 | 261 / 141 / 197 |

- The invalid `rolling_restart` counted `fast_frame_loss` 804 and `late` 55, and the last `wide_tree` `fast_frame_loss` 59.
- The missed frames of valid runs are exempt from `fast_frame_loss`. In `keyframe_storm`, viewers cannot resume. In `bitrate_control`,
  viewers with round trips of up to 300 ms fail over.
- The freeze in `origin_faults` belongs to encoders that were paused for 2.5 s. Other viewers froze for at most 352 ms.
- In `congested_link`, the relays upstream of and beside the throttled ones lost nothing, at a p99 frame age of 22 to 31 ms.
- `keyframe_storm` had 8 extra keyframes, which added 4% to the bitrate.
- Handshakes on both sides and round trips put the roofline of `resume_8000` at about 560 ms on one machine.
- In `slow_sockets`, the relay had 237 MiB of RSS and 42 MiB of socket memory. In the 10 minutes of
  `slow_sockets_soak`, which passed at `6a48663`, the per-minute peaks of their sum were 273, 278, 278, 276, 280, 277, 278, 278, 278 and 281 MiB.
- `wide_tree` limits only the p99 of `ranked_fast`, which was 179 / 99.8 / 141 ms. Half an hour earlier, `7ba652d` passed at 83 ms.
  The result follows the machine's speed ([journal](wide-tree.md)).

The first three rows below are from `8ecc52f`, and the others from earlier commits:

| Scenario | Result |
|---|---|
| `starved_cluster`, seeds 19 / 601 / 602 | 30.1 / 29.9 / 30.1 frames per second from 14 s after the starvation. Worst freeze 13 / 24 / 13 s, including its 6 s |
| `undersized_links`, the same seeds | 28.6 / 27.8 / 27.9 frames per second and a base efficiency of 1.00 / 1.00 / 0.99. Worst freeze 20 / 18 / 24 s |
| `loaded_failover`: one of four loaded one-core relays is killed | Worst freeze 1.8 s; 216 frames missed; no violation |
| `many_encoders`: 1,000 matches at 150 kbit/s per origin | 2.2 cores per origin |
| `overload`: 7,800 viewers offered to 2 cores | 1,617 / 1,961 / 1,890 are refused. The first 3,000 miss no frame; their p99 is 145 / 172 / 148 ms |
| `single_match`: 8,000 viewers of one match on a 6-core relay | p99 75 / 79 / 74 ms; no frame missed |
| `busy_origin`: 500 watched matches on one origin | 2.9 cores and 0.95 GiB; p99 frame age 10 ms; p99 save latency 19 ms |
| `cold_join`: the first frame from a relay that must fetch the match | p99 742 ms, against 768 ms in `mixed_audience` |

## Weak links

The three `weak_links` runs above. Efficiency is relative to an offline optimal sender. The second and third rows' margins are small
enough for a busy machine to miss them.

| Link | Base efficiency (target) | Frame efficiency (target) | Stale arrivals | Frame age p50 / p99, s | Longest freeze, s |
|---|---|---|---|---|---|
| Steady 1.8-2.3 Mbit/s | 1.000 (0.99) | 0.894-0.904 (0.85) | 0 | 0.2 / 0.8-1.0 | 0.7-1.2 |
| Steady 0.7-1.4 Mbit/s | 0.903-0.908 (0.90) | 0.737-0.743 (0.72) | 0 | 1.3-1.4 / 1.8 | 2.0-4.1 |
| Varying 0.3-4 Mbit/s | 0.853-0.861 (0.85) | 0.778-0.782 (0.75) | 0.1% | 0.5 / 1.6 | 2.5-2.9 |
| Phone with 2.5 s outages | 0.869-0.882 (0.85) | 0.795-0.802 (0.75) | 0.8-0.9% | 0.3 / 1.6-1.7 | 6.3-7.3 |

Other links and streams, on virtual time (`go test ./internal/scheduler -run '^$' -bench Links/untuned/idle -benchtime 1x`;
means of five streams with 100 viewers each, at `0c28fc3` or earlier). No frame was late without excuse. The freeze is the median viewer's longest.

| Link and stream | Base efficiency | Frame efficiency | Frame age p50, s | Freeze, s |
|---|---|---|---|---|
| 550-800 kbit/s | 0.89 | 0.77 | 1.3 | 2.3 |
| 64-500 kbit/s | 0.77 | 0.64 | 1.5 | 2.3 |
| 500-650 ms round trip | 0.96 | 0.84 | 0.4 | 1.1 |
| Rate changes twice a second | 0.82 | 0.77 | 1.0 | 1.0 |
| Fading to 250-700 kbit/s | 0.80 | 0.78 | 0.5 | 3.0 |
| 250 kbit/s stream on 64-230 kbit/s | 0.92 | 0.74 | 0.7 | 0.9 |
| 8 Mbit/s stream on 2.5-7.5 Mbit/s | 0.97 | 0.85 | 0.3 | 0.4 |
| 0.5 s GOP, fading | 0.83 | 0.71 | 0.7 | 1.8 |
| 10 s GOP, fading | 0.66 | 0.55 | 0.2 | 11.0 |

Of 100,000 phones with pauses, jitter, failovers and coalesced writes, none got an unexcused late frame in 150 s, at
250 kbit/s or at 2.5 Mbit/s (`-bench AtScale`). Nor did any of 200,000 delayed resumes behind token buckets
(`-bench ShapedResumes`). Of 12,000 stalls of 0.2 to 1.5 s in each phase, none cost a fast viewer a frame from 0.4 s after
its join on; 2.7% and 0.4% did within 400 ms of a join and a resume (`-bench Stalls`).

`kernel_links` runs the same 300 weak viewers on simulated links and on TBF queues at MTU 1500, and `lossy_links` drops
packets each way. Cells are base and frame efficiency of one run before `0c28fc3`; a later `lossy_links` run on a busy machine was up to 6 points lower, and
`0c28fc3` beside it no better. The optimum ignores loss. The largest lossless difference is 3.0 points.

| Link | Simulated | Kernel | Kernel, 1% loss | Kernel, 3% loss |
|---|---|---|---|---|
| Steady 1.8-2.3 Mbit/s | 1.00, 0.88 | 1.00, 0.87 | 0.99, 0.79 | 0.93, 0.72 |
| Steady 0.7-1.4 Mbit/s | 0.89, 0.72 | 0.86, 0.69 | 0.78, 0.61 | 0.70, 0.56 |
| Varying | 0.88, 0.77 | 0.87, 0.76 | 0.65, 0.62 | 0.50, 0.51 |
| Phone with outages | 0.87, 0.79 | 0.84, 0.77 | 0.77, 0.71 | 0.70, 0.63 |

The scheduler takes 300-350 ns per viewer-frame, acknowledgements included, with no allocation and 1.2 KB per subscriber
(`-bench ViewerFrame`, on a busy shared machine). Appending a 10 kB frame to a ring takes 4-5 µs.

## Many machines

One run each, on virtual machines with 2 to 6 cores ([method](../../scenarios/README.md#several-hosts)). Each relay had its own. Their traffic
passes through a user-space tunnel that uses their cores, and their speed differs by up to a factor of two. All four runs have the
peak's faults. The rehearsals ran on `43a72a4`. **The two large runs precede all overload protection, and have not been repeated.**

| | `rehearsal_bitrate` | `rehearsal_density` | `peak_full_bitrate` | `peak_full_counts` |
|---|---|---|---|---|
| Scale | Viewers and matches ÷ 100 | Those ÷ 10, and bitrates and links ÷ 10 | Viewers and matches ÷ 10 | Bitrates and links ÷ 10 |
| Machines; relays; viewers | 31; 14; 3,000 | 31; 14; 30,000 | 254; 120; 29,700 | 254; 120; 297,000 |
| `--max-viewers`; `--coalesce-delay` | 380; off | 3,400; 180 ms | 380; off | 3,400; 170 ms |
| Result | Pass | **One violation** | **Invalid**: one viewer machine did not start | **Collapsed** after 60 s, and invalid |
| `fast_frame_loss`; `late`; the other counters | 0; 0; 0 | 0; **1**; 0 | 0; **272**; 0 | Not judged |
| Frames that fast viewers missed | 0 | 0 | 0 | Nearly all after the collapse |
| Fast viewers' p99 frame age | 22 ms | **187 ms** | **233 ms** | |
| Worst freeze of a fast viewer | 776 ms | 871 ms | 891 ms | 94 s |
| Weak viewers' base efficiency, headline | 0.878 | **0.798** | 0.89 | |
| Frames saved and replayed | All 86,647 | All 870,575 | All 870,364 | The replay did not finish |
| CPU from outside, tunnel included: median, highest | 35%, 66% | 52%, 59% | 34%, 86% | Not read under load |
| Memory from outside, of 4 GiB per core: median, highest | 2%, 15% | 2%, 16% | 4%, 23% | 5%, 21% |

- CPU readings cover about the last half minute, including the replay.
- The late frame in `rehearsal_density` arrived after 2.022 s on a 93 kbit/s link. Clock errors were at most 12 ms per host.
  The coalescing delay sets that run's p99. It is there because the tunnels of 254 machines carried only about 70,000 packets per second each.
- In `peak_full_bitrate`, two viewer machines had clock errors above 200 ms. Without their shards, `late` is 2 and p99 is 84 ms.
  Trees were 3 deep, and relay ingress was 3.0% of egress.

`rehearsal_overload` has 30,000 viewers, 400 matches at a tenth of the bitrate and no faults. It ran once in each of two forms, on `43a72a4`:

| Relay machines | CPU from outside: median, highest | Frames per second: fast, weak | Fast viewers' p99 age; worst freeze | `late` | Saved and replayed |
|---|---|---|---|---|---|
| 5 cores, `--coalesce-delay 70ms` | 74%, 81% | 30.0, 13.4 | 106 ms; 0.8 s | **110**, 106 of them on one viewer machine | All |
| 3 cores, no delay: overloaded | 90%, 100% | 22.0, 4.4 | 1.4 s; 30 s | **4,533** | All |

[journal/decisions/scale.md](scale.md) has the rehearsal with two sites and the earlier runs, and
[journal/decisions/cluster-overload.md](cluster-overload.md) the collapse.

## Archive

Three alternating rounds of 15 s gave 298, 379 and 437 MB/s for one synced file, 296, 386 and 505 MB/s for the store, 171, 187 and 234 MB/s
for Pebble, and 215, 214 and 227 MB/s for Pebble with value separation. Competing with builds at normal priority, the two loads of `BenchmarkSave`
had p99 latencies of 27, 55 and 117 ms, and of 148, 47 and 19 ms.

# Measurements of `3c65ee8`

These stood in the manual of that release. † marks a figure from `8af61b8` or earlier.

## Missed targets

| Target | Result | Cause or source |
|---|---|---|
| No frame arrives late | 42 frames on one of 20 generated links, with a varying rate, a long round trip and a short queue. Some in 5 of 19 mixed capacity trials. 3 of 38,978 after a resume behind a token bucket, in the audit | [Not known](scheduler-rewrite.md#new-links) |
| The same in an overloaded network | 4,533 late frames in `rehearsal_overload` † | Queues beyond the relay |
| 29 of 30 frames at a round trip of 300 ms | 1% packet loss or a 100 ms queue costs up to 1.2% of the frames. At 1.5 times the bitrate, 500 kB keyframes cost their GOPs | [TCP's recovery](scheduler-rewrite.md#distant-fast-viewers) |
| 29 of 30 from a viewer's first frame | Of 12,000 modeled joiners that stall for up to 1.5 s, 558 lose a frame in their first 400 ms, and 7 in the next 2 s. A failover in a connection's first 4 s loses frames beyond a round trip of 150 ms | The link is not measured yet, and the standby is not ready |
| 29 of 30 on loaded relays | `crowded_failover` passed on one machine, and missed 181,471 frames on another | The survivors need 2,667 viewers per core, near the machines' limit. In the failed run their peaks were uneven, from 2,290 to 3,321 |
| 29 of 30 through an origin fault | Frames are lost on 4 of 400 modeled uplinks | [Little spare rate, distance and a short queue](encoder-uplinks.md) |
| 29 of 30 when a scheduled match starts | A relay that is full by then can lose frames and shed viewers | It cannot measure the cost of video before the start |
| `resume_8000_settled`: no freeze above 400 ms | 1.6 s, and 414 frames missed, on 18 shared cores | Not known; the scenario needs 32 cores |
| A match survives a restart of `tuvalo up` | Video did not return in 1 of about 120 runs of its test | [Not known](cluster-identity.md) |
| `undersized_links`: 25 frames/s | 24.1 / 27.0 / 26.0, with freezes of 11 to 14 s | [Journal](node-utilization.md#the-downlink) |
| Surplus viewers are told within 2 s | Up to 4.3 s when CPU is the limit; 1.1 s when the uplink is | [Their handshakes wait](admission-queue.md) |
| `weak_links` and `phone_networks` meet every target | Each of three seeds [misses one or more](#weak-links), without a violation | |
| `mixed_audience_wan` passes | p99 177 ms and 10 violations with `--no-pin`; invalid with pinned relays | Its load generator needs over 32 cores |
| Twice Nchan's viewers per core, then three times; 2.6 times at MTU 1500 | 1.9 and 2.3 | TCP's acknowledgements, which cost both the same, and standbys' handshakes |
| A mixed audience at 85% of a fast one | 59% | The burst of joins, and late frames on phone links |
| 25 KiB of RSS per added viewer | 27 KiB: 107 MiB at 1,600 viewers, 140 MiB at 2,850 | Two TLS connections |
| A replay's p99 seek takes at most 300 ms | 609 ms in the latest run of `replay_audience`; 149 / 133 ms on another machine and an earlier build | Not known |
| Replays do not delay live viewers | When 1,500 rush a core that 1,000 live viewers nearly fill, p99 frame age rises from 61 to 135 / 330 ms. No frame is missed | `experiments/replay-speed` |

## Scenarios

`tuvalo-bench run scenarios/NAME.yaml`. Each file's first line says what it checks. The last three columns give the worst group of fast viewers in the worst run.
Scenarios with three or more runs used several seeds, mostly on 8-core machines.

| Scenario | Result | Frames missed | Worst freeze, ms | p99 frame age, ms |
|---|---|---|---|---|
| `archive_faults` | 4 of 5 pass; in the other, a restarted node found its port taken | 0 | 256 | 32 |
| `bitrate_control` | 3 of 3 pass | 0 | 1,140 | 116 |
| `congested_link` | Pass | 0 | 728 | 30 |
| `coordinator_wipe` | 3 of 3 pass | 0 | 1,149 | 12 |
| `crowded_failover` | 1 of 2 pass | 181,471 | 9,169 | 530 |
| `distant_failover` | 4 of 4 pass | 0 | 1,149; within 60 ms, 618 | 184 |
| `encoder_uplinks` | 3 of 3 pass; figures for the steady uplinks | 0 | 817 | 308 |
| `full_uplink` | 3 of 3 pass | 0 | 499 | 326 |
| `keyframe_storm` † | Pass; 8 extra keyframes. Its viewers cannot resume | 31,998 | 1,053 | 29 |
| `large_keyframes` | 3 of 3 pass | 0 | 1,196 | 1,034 |
| `mixed_audience` | 2 of 2 pass; first frame p99 489 ms | 0 | 102 | 17 |
| `origin_faults` | 4 of 4 pass; encoders fail too | 300 | 2,567 | 108 |
| `relay_failover` | Pass | 0 | 554 | 18 |
| `resume_8000` † | Pass | 0 / 0 / 0 | 966 / 963 / 981 | 62 / 74 / 74 |
| `scheduled_8000` | Pass; everyone has video after 331 ms | 0 | 169 | 69 |
| `slow_sockets` | Pass; 201 MiB of RSS and 42 MiB in sockets | 0 | 111 | 42 |
| `still_lobby` | 3 of 3 pass | 0 | 1,038 | 323 |
| `uplinks_at_125`, `uplinks_at_200` | 6 of 6 pass | 0 | 1,215 | 860 |
| `variable_keyframes` | 6 of 8 pass. The others probably drew a keyframe that the link cannot carry in 2 s | 1,111 | 3,548 | 876 |
| `wide_tree` † | One pass, two invalid runs: it needs nearly all 32 cores | 0 | 484 | 141 |

## The peak

The unscaled peak passed once, on `8af61b8` with a patched harness, and **has not been run since**. It had 300,000 viewers (a third
on phones, 40,000 on one match), 2,000 matches and 120 relays on 195 machines, for 125 s. A relay was killed, another paused, and an
origin and an archive node killed.

| Figure † | Value |
|---|---|
| Violations, frames missed by fast viewers, refusals | 0 |
| Fast viewers: p99 frame age; worst freeze | 54 ms on the headline match, 68 ms on the others; 821 ms |
| Weak viewers | 14.8 frames/s, base efficiency 0.88 |
| Saved and replayed | All 7,200,131 frames. The p99 save latency of 630 ms misses the target of 200 ms |
| Relay ingress over egress | 3.6% |

The machines' network could not carry the viewers. So each of 116 8-core machines ran its own viewers on simulated links, and the patch replaced
their tickets' relays with the local ones. The run therefore shows nothing about placement or partitions, and a relay fault moved only 1,300 viewers.

Placement is simulated instead (`go test ./internal/testing/simulation -run TestPlacementAtScale -scale N -v`):

| † | The peak | 10 times |
|---|---|---|
| Relay ingress over egress (limit 5%) | 1.65% | 1.69% |
| Deepest tree | 3 | 4 |
| Busiest relay over the mean | 1.13 | 1.13 |
| Most of a crashed relay's viewers that one relay gets | 7.2% | 4.8% |
| Control traffic per coordinator | 330 kB/s | 3.5 MB/s |

## Other roles

These were measured on `3c65ee8` or earlier, and not since.

| Question | Result | Method |
|---|---|---|
| Joins that overload a coordinator | 1,030 of 6,000 per second and core are served. Grants, replays and the quorum hold | `experiments/join-storm` |
| Joins per second on 6 cores | 4,090 with new TLS connections, 22,700 without; 2,000 grants take 0.44 s | `go test ./internal/coordinator -bench 'GrantBurst\|Join'`, clients included |
| An ended match in etcd | 230 bytes of heap and 460 of disk. Rebuilding 30,000 takes 7 s | `-bench HistoryScan`; `-bench Import` in `catalog` |
| 500 watched matches on an origin | 2.9 cores, 0.95 GiB, p99 save latency 19 ms | `busy_origin` |
| Archive write rate | 386 MB/s, against 379 for one synced file | `experiments/archive-storage write`: 4 cores, ext4, 2,000 matches |
| Archive restart and seek, with 25.5 GB | 139 ms after a crash; p99 15 ms | `archive-storage read`, page cache evicted |
| p99 save latency at 146 MB/s | 15 ms | `go test ./internal/archive -bench Save`: no TLS, raised priority |
| The synthetic encoder | 8 to 9 µs per frame | `go test ./internal/media/synthetic -bench Encode` |
| Replay viewers per busy relay core | 1,721 / 1,506 / 1,799, against 1,754 / 1,314 / 1,333 for nginx 1.22 on the same files | `experiments/replay-speed -viewers 1000` |

Two later figures were not repeated either. Of 3,000 matches of 150 kbit/s that `experiments/encoder-ramp` offered to two origin cores, 955 ran and the rest were refused.
With 20% more viewers than a quarter of `replay_audience`, the p99 seek took 238 ms, against 35 ms on `3c65ee8`, for an unknown reason.

## What the fixes of `6194cdb` cost

These are alternating runs of `tuvalo-bench run scenarios/main_job.yaml` on one otherwise idle machine with 32 cores, each commit with its own clients and checker.
It has 3,000 viewers, which is about three quarters of the capacity. Every frame was saved, none was late, and no fast viewer missed one.

| | `3c65ee8` | `43fdc25` |
|---|---|---|
| Save latency, p99 in ms | 18.8 / 14.6 / 14.4 | 15.0 / 14.2 / 14.5 |
| CPU seconds of all nodes | 283 / 271 / 257 | 281 / 264 / 269 |
| Frame age of fast viewers, p99 in ms | 105 / 74 / 68 | 83 / 80 / 84 |
| First frame of fast viewers, p99 in ms | 666 / 661 / 666 | 845 / 850 / 845 |
| Frame efficiency of phones | 0.786 / 0.791 / 0.788 | 0.779 / 0.783 / 0.778 |
| Reconnections of phones | 363 / 345 / 367 | 627 / 630 / 649 |

## Capacity before the work on the tail

These are alternating searches of `tuvalo-bench capacity` ([method](../../internal/testing/bench/README.md#capacity)) at `2d0fa5b`.

| Workload | Tuvalo | Compared with | Ratio |
|---|---|---|---|
| `main_job`, per provisioned core | 955 / 955 / 980 | `3c65ee8`: 980 / 930 / 955 | 1.00 |
| `fast_viewers` | 1,330 / 1,600 | nginx with Nchan: 1,060 / 1,000 | 1.25 / 1.60 |
| `fast_viewers` with `--no-host-settings` | 1,150 | `3c65ee8`: 1,150 | 1.00 |
| `joins`, per second | 430 / 370 | `3c65ee8`: 600 / 650 | 0.72 / 0.57 |

The figures for joins and first frames are from before a join [took one connection](join-in-one-connection.md). In `main_job`, that lowered
the p99 of fast viewers to 0.79 s.

`a51fab15` has no such figure. These are alternating trials of `tuvalo-bench capacity --baseline PATH --viewers 4000`, which is 1,000 per provisioned core.
The host withheld 0.1 to 1.3% of its time. **It failed all three on the fast viewers' frame age, whose limit is 100 ms.** It passed one trial with 3,000 viewers.

| | `6194cdb` | `a51fab15` |
|---|---|---|
| Result | Passed / failed / failed | Failed / failed / failed |
| Frame age of fast viewers, p99 in ms | 69 / 234 / 191 | 166 / 183 / 137 |
| Relays' CPU, in percent | 67 / 83 / 80 | 63 / 66 / 66 |
| Viewers were refused, and fast ones lost frames | No / yes / yes | No / no / no |
| First frame of fast viewers, median in ms | 320 / 335 / 340 | 278 / 279 / 279 |
| First frame of phones, median in ms | 1,997 / 2,048 / 2,120 | 1,546 / 1,526 / 1,546 |

TCP's input, AES-GCM and batched writes alone would allow about 1,540 viewers per provisioned core in `main_job`. `2d0fa5b`
reaches 62% of that roofline. Packets, send calls and encryption take [71% of a relay's time](main-job-margin.md).

## The runs of the peak until `d6720ba`

| Commit | Scenario | Result |
|---|---|---|
| `8af61b8` | The peak, with four node faults and without the product's placement | It passed. |
| `3c65ee8` | The same with a dead coordinator, 40,000 waiting viewers and 26 dead relays | It failed. Joins collapsed for 8 s, and saving fell up to 75 s behind. |
| `b7504c9` | `peak_sites`, in 128 sites | It failed, and was invalid because load generators fell behind. The 122 sites whose records were kept had 14,727 late frames and 897,917 windows of frame loss, nearly all on one machine that lacked CPU. Joins survived the loss of a coordinator, and all 8,693,684 frames were saved. |
| `eb1c663`, `d6720ba` | `peak_sites_tenth` (30,000 viewers), enlarged to 18 sites, 6 origins and 6 archive nodes | Neither run had a violation. They met 22 and 23 of 23 expectations. |
| `d6720ba` | `peak_sites_tenth`, with the 13 sites and 3 origins of its file | It failed, with 8,017 windows of frame loss after an origin's failure. |

## Before 1.0.0

The manual had these figures until the release. They are from development commits after `3c65ee8`, on shared AMD EPYC virtual machines with 8 to 32 cores.

### Saving through archive faults

With 20 matches on 32 cores, killing or restarting one archive node does not pause saving. Restarting two at once pauses it for 0.38 to 0.44 s, and a playlist ends
about 0.13 s after the End. These are the medians of three runs of `experiments/ledger-costs`. [The journal](ledgers.md#cost-in-latency-and-availability) compares them with `6194cdb`.

### Failover

Each row is `tuvalo-bench run scenarios/NAME.yaml`, whose first line says what it checks. No fast viewer missed a frame in these runs.

| Scenario | Longest freeze of a fast viewer |
|---|---|
| `relay_failover` | 0.7 s |
| `distant_failover` | 0.6 s nearby, and 1.1 s at round trips of up to 300 ms |
| `two_relay_pauses` | 1.0 s |
| `lossy_uplinks` | 1.2 s |
| `origin_faults`, in which encoders fail too | 2.5 s |
| `slow_origin` | 0.3 s |
| `archive_faults`, `slow_archives` | 0.2 s |
| `slow_hosts` | Under 1 s |
| `crowded_failover` | 0.3 s |

### Weak links and phones

Efficiency is relative to an offline optimal sender. On 20 generated kernel links (`go run ./experiments/link-combinations --seed 55217 --duration 50s`),
the mean frame efficiency is 0.79, and no frame is late. Relays still send a few frames that cannot arrive in time, and the clients
[reconnect](../../docs/fanout.md#deadlines) instead of receiving them.

These figures are from one run of `main_job`. [The journal](phones-efficiency.md#the-targets-that-remain-missed) gives the cause of each miss.

| | Measured | Target |
|---|---|---|
| Phones' frame efficiency | 0.79 | 0.83 |
| Their median longest freeze, for outages of 2.5 s | 3.6 s | 3.2 s |
| Their first frame, median and p99 | 1.5 and 6.1 s | 1.2 and 4.5 s |
| Fast viewers' first frame, median and p99 | 0.27 and 0.84 s | 0.15 and 0.6 s |

### The player on slow links

[`tuvalo-bench playback`](../../internal/testing/bench/README.md#playback-in-a-browser) measured these in Chromium, with a silent match of 2.5 Mbit/s
and two layers. They are single runs of 25 s, three at a time on four cores.

| Link | Frames per second | Frozen | Unevenness, p95 | Delay that the player adds |
|---|---|---|---|---|
| 20 Mbit/s | 30 | 0% | 3 ms | 81 ms |
| The same, three frames in each write | 30 | 0% | 2 ms | 89 ms |
| 8 Mbit/s with 300 ms of jitter | 27.8 | 0% | 4 ms | 417 ms |
| 1,500 kbit/s | 13.3 | 0% | 49 ms | 569 ms |
| 800 kbit/s | 5.4 | 17% | Slow motion | 324 ms |
| The same, with keyframes of 42 kB instead of 83 | 6.9 | 0% | Slow motion | 437 ms |
| 500 kbit/s, four later runs | 1.7 to 2.3 | 71 to 77% | Slow motion | |

With sound, every picture was within 32 ms of it on these links.

### Other work

| Question | Result | Method |
|---|---|---|
| Three coordinators' CPU while relays answer 8,000 joins per second | 0.198 cores, against 0.175 without joins | [`experiments/join-storm`](joins-on-relays.md) |
| 20,000 live matches and 1,200 simulated relays, on 18 cores | Relays learn of a match within 1.4 s, and within 2 s while 2,000 matches end and start in 5 s. A coordinator uses 2 to 3 cores and 1 GiB | [`tuvalo-bench breadth`](breadth.md) |
| A first visit to /watch | 4 requests, 37 kB, and 1.5 ms of a relay's CPU. The first picture takes 1.4 s at a round trip of 100 ms | `VISIT_ROUND_TRIP=100ms go test ./e2e -run TestBrowserFirstVisit -v` |
| 1,000 replays beside 1,500 live viewers, while nodes fail | No replay stalls, and the p99 seek takes 37 to 196 ms | `replay_audience` at a quarter of its size |
| The first byte of a one-hour `recording.mp4` | 0.1 s | `curl -L -r 0-0`, from the page cache |
| Power cuts on nine machines, at `28549cc` | None of 135,274 saved frames is lost | [Journal](archive-power-loss.md) |
| 100 RTMPS streams of 2.5 Mbit/s on one core of an ingest node | 63 to 69% of the core, and 281 MiB. With 150 it is 90 to 97%, and every frame is still saved | [`experiments/rtmp-ingest`](rtmp-ingest.md#capacity) |
| 315 input files, compared with ffmpeg | 252 give the same pictures, 8 differ with a warning, and 55 are refused with their cause | [Journal](input-containers.md) |
