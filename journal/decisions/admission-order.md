# Serving an overloaded core in admission order

Status: current. Package: `internal/stream/fanout`.

Each figure is one run on a shared 32-core virtual machine, with relays pinned to one core each. A core held 2,000 to 3,100
fast viewers on loopback, depending on the minute, so differences between single runs are weak evidence.

## Problem

A core that lacked CPU delayed all of its viewers alike, and shed a sixth at a time by an estimate. A survivor's own viewers lost
frames in one of eight runs of `surplus_failover`. And since relays issue the tickets, the surplus of `cpu_at_200` waited up to
32 s for an answer on `28549cc`, not the 3.2 s that coordinators had needed.

## Design

- A session that has been due for 200 ms moves to a list that runs first, in admission order. Earlier viewers thus keep their
  writes batched, and the rest of the queue falls on the newest. One that stays in that list for a second is shed.
- The accept loop takes a turn for each eight connections, so the others wait in the kernel's backlog. TCP_INFO gives their wait.
- A relay whose connections wait 300 ms issues full tickets at once. A load report takes 1 to 2 s, and each ticket in that time
  causes two more handshakes.
- Each kind of work has its own queue, and the Go scheduler alternates between them. That replaces three priorities with aging.
- Simulated viewers keep their connection after a full ticket, as the real clients do. They had opened one for each request.

## Steps and wrong guesses

| Variant, each added to the previous | `cpu_at_200`: frames missed | Viewers per relay at most | Longest answer |
|---|---|---|---|
| `28549cc`, with its load generator | 0 | 2,014 | 32 s |
| Admission order, no resets at accept, handshakes pause at 250 ms instead of 150, and a queue of 100 ms refuses new viewers | 337 | 731 | 32 s |
| Full tickets instead of that refusal | 233,962 | 1,489 | 32 s |
| Accept in turn, and give repeated requests a low priority | 110 | 2,648 | 25 s |
| Four repeated requests per handshake | 115 | 2,221 | 14 s |
| The loop keeps its core for 5 ms while writes are due | 0 | 1,833 | 15 s |
| Only while they have waited longer than handshakes; on a busier machine | 3,183 | 1,680 | 11 s |
| Handshakes pause at 330 ms, at the same time | 21,752 | 1,707 | 15 s |
| At 200 ms | 24 | 2,108 | 11 s |
| At 150 ms again, at the same time. Chosen | 0 | 1,850 | 14 s |

- **Refusing on a queue that handshakes cause is unstable.** Each refusal led to more handshakes, and relays stayed at a utilization of 0.3 to 0.6.
- **Admission order alone protects nobody from work outside the loop.** Up to 3,500 connections per second were accepted, parsed, queued and reset,
  and each reset caused a retry. The gain of admission order by itself was not measured.
- **A waiting viewer's requests must be served.** After a timeout it asks another relay, which is one more handshake.
- **Giving handshakes more of the core** cost frames and told nobody within 2 s.

`cpu_at_200` brings each core 437 ticket requests per second on new connections. At about 1 ms each, they need 45% of a core on which
1,500 viewers already need 60%. Its 2 s therefore need cheaper handshakes, or tickets from nodes that are not full. `cpu_at_125` passed once,
with 1.85 s. Five other runs of these variants had 2.1 to 3.6 s, and the chosen one 2.2 s.

## Costs

Full tickets keep no order. In `cpu_at_125`, about 3% of the first 3,000 viewers now get one, and then compete with the later crowd for up to 27 s.

Coordinators lost the reset before the ClientHello too. In `join-storm` with 6,000 joins per second and core, they served 21,130 instead of 25,801.
All 40 grants and 40 replays were served, and the quorum held.

The live path shrank by only about 35 lines.

## Results

The chosen variant ran on at most 20 cores, which up to four scenarios shared.

| Scenario | Outcome |
|---|---|
| `surplus_failover`, seven seeds | No viewer of the survivor missed a frame, but six runs fail. 29 to 59 viewers of `staying` reconnected, and in three runs that group missed 1,082 to 6,129 frames, all on the relay that was killed |
| `overfull_lobby`, three seeds | Two pass. In the third, the crowd missed 43 frames |
| `fast_viewers` on one core, three seeds | 1,664 to 1,872 of 2,600 are admitted, and miss no frame |
| `cpu_at_125`, `cpu_at_200` | No frame is missed. The longest answers take 2.2 and 14 s, and the second refuses 4,367 where 3,750 are allowed |
| `crowded_failover` | 64,084 frames are missed, at a utilization of 1. `28549cc` missed 16,651 four minutes later. With 7,200 viewers it passes |
| `loaded_failover` | No frame is missed, but 54 viewers are never admitted. With 7,200 viewers it passes |
| `resume_8000_settled` | A freeze of 568 ms, against the limit of 400 and 625 on `28549cc` |
| `main_job` | Passes. The busiest survivor has 1.03 times the mean utilization |
| `still_lobby` and `tight_failover`, five seeds; `resume_8000`, `keyframe_storm`, `slow_sockets`, `replay_rush` | Pass |

In `surplus_failover`, the last joiners probably got a full ticket. The load generator applies `initial_relay` only to a viewer's first ticket,
even if the viewer does not dial with it, so later tickets placed them on either relay.

`crowded_failover` passed once with sessions overdue at 300 ms instead of 200. Its p99 frame age was only 198 ms, so the machine was probably faster then.

## Against the release, and a looser limit

Three alternating runs of each build, on a 32-core machine with no other work. Cells are frames missed.

| | `3c65ee8` | `c6fcbeb` |
|---|---|---|
| `crowded_failover` | 0 / 0 / 52,147 | 4,241 / 71,634 / 151,580 |
| `loaded_failover` | 176 / 0 / 0 | 0 / 0 / 6,388 |
| `resume_8000_settled`, with the worst freeze in ms | 0 (759) / 0 (682) / 0 (805) | 0 (760) / 0 (811) / 84,708 (7,565) |
| `cpu_at_125`, with the longest answer in s | 0 (1.9) / 0 (1.7) / 0 (3.0) | 0 (5.6) / 143 (3.8) / 0 (2.1) |

In the third run of `c6fcbeb`, the host withheld 778 s of CPU time, against at most 55 s in the others. The release is better at this limit. Its p99 first
frame in the two failovers took about 1 s instead of 5 to 11, because a coordinator on other cores issued its tickets. It also let frames wait longer:
its p99 age was 320 to 340 ms where it passed `crowded_failover`, whereas `c6fcbeb` lost viewers at 197 ms.

So the next guess was to allow the same. The CPU estimate refused no resumer, and handshakes paused at 250 ms instead of 150. These runs were on another machine, two scenarios at a time.

| | `a95ef25` | With both changes |
|---|---|---|
| `crowded_failover` | 0 / 0 / 0 | 596 / 0 / 0 |
| `loaded_failover` | 3,139 / 0 / 0 | 26,491 / 18,066 / 64,451 |
| `cpu_at_125`, with the longest answer in s | 0 (3.0) / 0 (2.1) / 0 (2.6) | 228 (2.6) / 0 (2.5) / 0 (3.3) |
| `surplus_failover`, the survivor's own viewers | 0 / 0 / 0 | 0 / 0 / 0 |

That is worse, and was not kept. The two changes were not measured apart. The probable cause is that a viewer now leaves a relay after about 450 ms
of silence, so longer waits cause moves: `loaded_failover` had 2,229 to 2,718 reconnections instead of 2,000. 8,000 viewers are about all
that three of these cores carry, so the host's speed decides each run.
