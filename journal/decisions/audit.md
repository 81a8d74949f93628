# Audit findings

Status: findings. Package: `audit`.

The audit is model-written from the documents alone. It first ran seven times up to `32e85f5`, each on the newest commit,
with seeds 1 to 4. A second, independent audit, also model-written, then reviewed its checks and ran four times.
A third, model-written too, updated the clients and [narrowed the exemptions](#strictness-of-the-exemptions).
A fourth, also model-written, [reviewed those changes](#review-of-the-third-audits-checks) and ran after the last fixes.
A fifth, model-written, added origin capacity and the optional protocol fields, and [ran on `43a72a4`](#runs-of-the-fifth-audit).
A sixth, model-written, [replaced the probe for F13](#the-sixth-audit) and ran on `ce6bbbc`.
A seventh, model-written, [added two scenarios](#the-seventh-audit) and ran up to `6fcc132`. It read the source to find causes.
An eighth, model-written, [added scenarios on real TCP](#the-eighth-audit), and read only the tests' changes.
A ninth, model-written, [ran them again and measured Deadline](#the-ninth-audit).
The audit does not read the source, so the causes in its tables are guesses. [Causes](#causes) has those found in the source.

## Status of the findings

F13 is a documented limit and is not fixed. None of F1 to F12 recurred in the fourth audit's nine runs, the fifth's five or the
sixth's one. A run between the fourth and fifth, by the developers at
`5ee1bae` with seed 18, had one F2 violation: a frame arrived at an age of 2.027 s, 1 s after a failover, on a link with 45% of the
bitrate. The changelog has since listed a fix for late frames after a failover. Causes and fixes are as the developers report them.

| | Finding | Status | Evidence, from the fourth audit's runs up to F12 |
|---|---|---|---|
| F1, F6, F7, F8 | A grant or tickets for an ended match | Fixed, see [match-end.md](match-end.md) | No grant in 5,938 queries. Eight ticket queries took over 10 s and were excused |
| F2 | Late frames at a constant rate | Not seen on the audit's links at `43a72a4`, see [proven-capacity.md](proven-capacity.md). Other token buckets remain a [gap](#documented-limits-against-the-brief) | 0 of 219,796 frames on shaped links, and 0 of 636,986 at slow readers |
| F3 | A keyframe request at origin failover | Fixed | 0 of 2,720 encoders |
| F4 | A keyframe burst for each origin | Fixed, see [keyframe-requests.md](keyframe-requests.md) | 0 of 1,052 keyframes, none excused |
| F5, F12 | A viewer's End named an earlier frame than the publisher's | Fixed. In F12, a relay that learned of the end from a coordinator named its own last frame. Coordinators now record the publisher's | 0 of 12,233 viewers, with no exemption. Seed 9 had failed in both earlier runs |
| F9 | Fast viewers missed a crashed encoder's last frames | Probably an error of the audit, which was corrected | 0 of 5,072,090 windows |
| F10 | A late frame after a relay's isolation | Fixed, see [proven-capacity.md](proven-capacity.md) | As F2 |
| F11 | Permanent quorum loss with one lost disk | Fixed, see [coordinator-rejoin.md](coordinator-rejoin.md) | Every recovery succeeded, including 18 with a kill, a wipe and no downtime |
| F13 | A full origin admits a new match whose publisher omits `starting` | A [documented limit](#the-sixth-audit); the behavior is unchanged | Every run with that probe |

Just before their fixes, F2 affected 3 of 175,249 frames and F10 one run. Their absence is weaker evidence than that of the others.

## The ninth audit

It ran on `62cf862`, on five 8-core machines with up to 32% CPU steal in a run. All runs were valid, and none was repeated.
It added `lossy_viewers`, because no scenario had packet loss or an outage on a viewer's link.

| Scenario and seed | Result |
|---|---|
| `alternating_relays` 47401 | 2,796 `fast_frame_loss` |
| `double_relays` 47402, `site_outage` 47404 | 2,656 and 2,491 `fast_frame_loss`, within the documented limit for double faults |
| `site_relays` 47405 | No violation, but three relays of one site pulled a match for 2 s after a pause. It expects two |
| `weak_failover` 47101, `weak_buckets` 47201, `lossy_viewers` 47301, `round_trips` 47302, `narrow_links` 47303, `double_roles` 47403 | Pass |
| `fast_buckets`, `fast_short_queues`, `lossy_encoders`, `slow_relays`, `slow_storage`, `viewer_isolation`, 47501 to 47506 | Pass |
| `go run ./audit`, 907 | F2: three late frames of 42,190 in `relays`, up to 2.195 s old. Its viewer ignores Deadline |

All of that frame loss was at 120 to 300 ms, and none at 20 to 50 ms. `alternating_relays` contradicts the guarantee for a single
failure at up to 300 ms: its ten examples, at 232 to 297 ms, follow a partition 12 s after the other relay's restart.

**Deadline** (`8d5cb85`) removes late receipts, but presents no more frames and shortens no freeze. Each cell has three
values for the weak viewers: `2419427` / `62cf862` / the nodes of `62cf862` with the clients of `2419427`, which ignore Deadline.
The builds also differ in other commits.

| Scenario and seeds | `late` | Frames/s | Reconnections | Longest freeze, s |
|---|---|---|---|---|
| `weak_failover`, 47101 to 47103 | 2 / 0 / 6 | 11.57 / 11.48 / 11.55 | 1,041 / 1,072 / 1,018 | 19.7 / 27.6 / 27.6 |
| `weak_buckets`, 47201 to 47203 | 1 / 0 / 7 | 14.87 / 14.83 / 14.84 | 36 / 20 / 20 | 5.4 / 5.4 / 6.9 |
| `outages` in `lossy_viewers`, 47301 | 0 / 0 / 0 | 12.49 / 12.20 / 12.38 | 29 / 170 / 31 | 7.8 / 9.0 / 7.7 |

So a `late` count of 0 no longer shows that relays drop frames rather than send them late. The 3 and 13 late frames reached three
and five viewers, too few to prove a regression. With the old clients, `lossy_viewers` also had 124 `fast_frame_loss` at 120 to 300 ms.

| Changed tests | Verdict |
|---|---|
| `8d5cb85` | Weaker, as its message says. One test is deleted, and in two the viewer now closes before a late frame counts. If it ignores Deadline, the tail-drop test fails, as do 16 of 320 viewers of the new `weak_resumer` |
| `0cce308` | As exact as before, for a changed behavior |
| `keyframes_and_bitrate`, `waits_for_initial_relay` | The same for the storm. Slightly weaker otherwise: joins have 11 s instead of 5 s, a slow handshake no longer fails it, and the bitrate has 24 s to fall instead of 18 s |
| `4c7b2c9`, `5850970` | As strict as before. Only the setup changed |

## The eighth audit

The audit's links had no delay or loss, and its clusters no sites. `audit/scenarios/` now has 15 scenarios for `tuvalo-bench`.
Every run checks all ten violation counters. The table names the scenarios that stress each promise most.

| The brief's words | Scenarios |
|---|---|
| "Every frame a viewer receives is decodable", "including across failover" | `round_trips`, `double_*`, `site_*` |
| "Each viewer's frame timestamps strictly increase with no duplicates" | The same, and `alternating_relays` |
| "A viewer never falls more than 2 s behind the live edge" | `weak_buckets`, `weak_failover` |
| "A fast viewer keeps at least 29 of every 30 frames" | `fast_*`, `narrow_links`, and all with faults |
| "The encoder lowers its bitrate only when most of a match's viewers are struggling" | `viewer_isolation`, `slow_relays` |
| "Each match has one encode" | `lossy_encoders`, `double_roles` |
| "at most one extra keyframe per match every 500 ms" | `viewer_isolation` |
| "held on 2 of 3 archive nodes", "replayable after any single crash" | `slow_storage`, `double_roles`, `site_outage` |
| No "memory pinning" | `viewer_isolation`, with 400 stalled sockets, not 3,000 |
| "A congested relay-to-relay link must not slow the relays upstream of it" | `slow_relays` |

| Commit | Runs | Result |
|---|---|---|
| `3e16054` | The 15 scenarios, seeds 9001 to 9015 | 6 passed, 5 failed, 4 invalid |
| `e935d75` | `site_relays` and `site_outage`, seeds 9213 and 9214 | The first passed. The second had 6,322 `fast_frame_loss`, all at 120 to 300 ms |
| `e935d75` | `go run ./audit`, seed 801 | No violation, one excused `ended_match` |

On `3e16054`, `fast_frame_loss` was 11,268 in `alternating_relays`, 3,042 in `double_relays` and 118 in `fast_short_queues`.
`weak_failover` had 4 late frames. `site_relays` served 72% of frames from other sites, because placement by site did not exist yet.
The invalid runs were on two machines with high CPU steal: `narrow_links` (15,170 `fast_frame_loss`, 1 late), `slow_storage`
(3,146 and 3), `site_outage` (2,283) and `weak_buckets` (23 late).

**Changed tests.** From `28549cc` to `2e3aed4`, no test was deleted and no violation counter loosened without its commit saying so.
Two changes of a test's input are not in their commits' messages:

- `dddc4e5`: the lossy case of `TestQueuesThatAreNotOnTheUplinkSetNoLimit` now models a policer instead of forcing the verdict.
- `2081b5e`: the model in `overload/cpu_test.go` now selects the viewers to shed from its own true capacity, so its
  assertions on shedding no longer test a decision of the controller.

## The seventh audit

No scenario reached joins at relays, the replacement of a stalled encoder, or that of a slow archive node. `joins` and
`saving` now do. Both fail on `3c65ee8`, which has neither joins at relays nor that archive replacement.

| Commit | Seeds | Result |
|---|---|---|
| `16b4187` | 701 and 702, and 703 for three scenarios | No violation |
| `05e6414` | 711, and 712 to 714 for some scenarios | F14, once, in `saving` with seed 714 |
| `4013509` | 721 | F2: two late frames in `relays` |
| `6fcc132` | 731, and 714, 732 and 733 for `saving` | No violation |

**F14.** A ranged replay began before the last keyframe at or before `from`, while two archive nodes were congested and the
third restarted. The relay ignored failed keyframe queries unless all failed, so a lagging node's answer probably won.
`85ba002` fixes that, with a unit test. It was seen in one run of five, so later clean runs are weak evidence.

**F2 has recurred.** Single runs had hidden it. With the same 12 seeds of `relays`, side by side, `3c65ee8` had 32 late
frames in 6 runs, and `4013509` had 4 in 3 runs, each of about 470,000 frames. Four clusters shared each 8-core machine.
In two of those three runs the relay reported a link rate of about 850 kbit/s on a link of 450, a second after the failover.

## The sixth audit

F13 breaks no promise of the brief or the current documents, so the probe was wrong. The brief has no admission limit.
[The documented rule](../../internal/coordinator/README.md#origin-capacity) counts a publisher without `starting` as running, and applies `--max-matches` only to new matches. The
command-line, security and HTTP references link to that definition. The protocol tells publishers to set the field, and the
changelog states the cost of omitting it. Refusing these publishers would also refuse their failovers. The definition was
written after the finding, which was valid against the earlier text; the limit and the field were unreleased.

| | Previous probe | Replacement |
|---|---|---|
| A publisher without `starting`, at full origins | Saves nothing until another match ends | Must save a frame within 3 s, before another match ends. A refusal is a violation |
| While an origin is above `--max-matches` | No probe | 10 grant requests and 20 connections with `starting` must get `overloaded` |

The probes for publishers with `starting` and the checks of running matches are unchanged, and no exemption was added. Publishers
without the field can still use the capacity reserved for failovers. No scenario tests a failover in that state.

| Commit | Seed | Scenarios | Violations | Excused | Invalid | Scheduling stalls |
|---|---|---|---|---|---|---|
| `ce6bbbc` | 31 | All, on 16 cores | 0 | 0 | 0 | 6 |

That was this audit's only run. The model that wrote the relay's changes, but not the probe, then read the replacement and accepted it: it repeats
every refusal check above the limit. After the last scheduler fix (`8ecc52f`), that model ran seed 41 beside other scenarios (no violation, 14 invalid frame ages of up to about 2.2 s)
and seed 42 alone (no violation, nothing invalid). So few runs are weak evidence about rare findings such as F2.

## Runs of the fifth audit

The clients gained `link_kbps`, `starting` and the backoff after `overloaded`. The scenarios `capacity` and `relays` are new, as are
probes of a viewer's End after abandonment and of every coordinator's answer for an ended match. No check was relaxed.
The full runs had all ten scenarios and ran one after another on 16 cores. The partial ones had 10 cores.

| Commit | Seed | Scenarios | Violations | Scheduling stalls |
|---|---|---|---|---|
| `06ef780` | 19 | `capacity`, `relays` | No result. Aborted, because the audit gave shaped links the addresses of nodes | |
| `06ef780` | 19 | `capacity` without the probe for F13, `relays` | 0 | 0 |
| `ee5d1a6` | 20 | `capacity`, `abandonment` | 1: F13 | 0 |
| `43a72a4` | 18 | All | 1: F13 | 2 |
| `43a72a4` | 21 | All | 1: F13 | 2 |
| `43a72a4` | 22 | All | 1: F13 | 0 |
| `43a72a4` | 23 | All | 1: F13 | 0 |
| `43a72a4` | 24 | All | 1: F13 | 0 |

No case was excused or invalid. In the full runs, 0 of 315,656 frames on shaped links were late. F2 had last appeared in one run
of ten, and a seed fixes only the fault schedule, so the result of seed 18 alone is weak evidence. `relays` exists to add failovers on shaped links.

F13: with both origins at `--max-matches 2`, a publisher that had an earlier grant and omitted `starting` got its frames saved.
One that set the field waited until another match ended. Running matches lost nothing. The documents had called a match new
until its first activation, and did not say whether a refused Activate ends `starting`. They were corrected, and the behavior is
unchanged. A refused Activate does end `starting`, so by the documents that publisher's retry counts as running too; no probe tests this.
The fifth audit left F13 as a violation, because an exemption needs an independent check.

## Runs of the fourth audit

Each run had all eight scenarios and the tightened checks, on the newest commit. Three ran concurrently, each on 10 cores of
its own. Seeds 10 to 17 are new, and no run was repeated. A stall is counted once for each core and scenario that detects it.

| Commit | Seed | Violations | Excused, all `ended_match` in `random` | Invalid | Scheduling stalls |
|---|---|---|---|---|---|
| `28c3d16` | 9 | 0 | 3 | 0 | 16 |
| `28c3d16` | 10 | 0 | 0 | 0 | 3 |
| `28c3d16` | 11 | 0 | 0 | 0 | 14 |
| `28c3d16` | 12 | 0 | 0 | 0 | 6 |
| `28c3d16` | 13 | 0 | 0 | 0 | 3 |
| `28c3d16` | 14 | 0 | 2 | 0 | 7 |
| `44bcd88` | 15 | 0 | 0 | 0 | 17 |
| `44bcd88` | 16 | 0 | 3 | 0 | 4 |
| `44bcd88` | 17 | 0 | 0 | 0 | 12 |

The excused queries of seeds 14 and 16 took 11.0 to 12.2 s, during overlapping coordinator faults that included a wipe. The
End was discoverable for at most 5 s continuously. Seed 9 ran before the report printed excused cases, so only its count is known.

## Review of the third audit's checks

Each correction has a test with a record or event that the previous code accepted.

| Subject | Verdict | Now |
|---|---|---|
| `keyframe_spacing` uses feasible send times | Sound, but it dated a request from the start of a silence, even if packets were dropped only later. Faults of unrelated nodes also suspended it | A request is at most 100 ms older than the isolation. Only a fault of its origin or encoder suspends the check |
| `ended_match` counts a wiped coordinator after its rejoin | Matches the documented recovery, but the product itself reported the rejoin's end, so a stuck rejoin excused its own effects | A rejoin counts as complete after 10 s with no coordinator stopped or unreachable |
| `permitsShortEnd` | The protocol no longer has this limit. Ends on paused failover connections were also ignored | Removed. Every End that a viewer reads must name the publisher's frame |
| `emit` | After cancellation, its `select` could drop one chunk and deliver the next, which would be a false `client_errors` violation | Nothing is delivered after a dropped event |

## Runs of the third audit

Each run had all scenarios that then existed, on 8 cores at a raised priority. The host's load average was 19 to 108 on
32 cores, and no run had a scheduling stall. Seeds 5 to 9 are new. A seed was repeated only on a later commit.

| Commit | Seed | Change to the audit before it | Violations |
|---|---|---|---|
| `58986df` | 1 | Clients, exemptions, `origins`, the abandon timeout | 26 of `keyframe_spacing`, an [error of the audit](#errors-of-the-audit) |
| `e9b7f17` | 2 | `keyframe_spacing` replaced | 4: F2 2, F10 2 |
| `cdb5844` | 5 | | 82: F11 80, and 2 of `ended_match` during an earlier failed rejoin |
| `df84331` | 6 | | 1: F2 |
| `40de1ac` | 7 | `coordinators`, with 2 s of downtime | 2: F12 |
| `2e0c88b` | 8 | `coordinators`, also without downtime | 2: F11 1, F12 1 |
| `b13afab` | 3 | | 0 |
| `7227eb4` | 9 | | 4: F12 1, and 3 of `ended_match`, an error of the audit |
| `dd3ba04` | 4 | | 0 |
| `bdd2226` | 5 | A wiped coordinator counts only after its rejoin | 0, and 1 of `ended_match` excused |
| `5c88c1e` | 9 | | 3: F12, and 3 of `ended_match` excused |
| `5c88c1e` | 2 | | 0 |

| | Finding | Scenario and check | At `5c88c1e` |
|---|---|---|---|
| F2 | Late frames on a link with a constant rate: 3 of 175,249 shaped frames, up to 2.08 s old, all at 60% of the bitrate and over 25 s into a connection | `live`, `shaped_frame_age` | None of 121,422 in five runs since the proven rate of `7227eb4` |
| F10 | A relay was isolated for 1.2 s and did not reset two connections. A frame that expired meanwhile then arrived on both, 2.54 s old | `random`, seed 2, `shaped_frame_age` | Not seen since the stopped-link rule of `7227eb4` |
| F11 | The coordinators lost their quorum permanently with one lost disk, and a restart of all nodes did not restore it. No grant was issued, 72 replays failed, and ended matches kept getting tickets | `random`, seed 5, and `coordinators`, seed 8; `responses` | Not seen in six runs since `935f114` |
| F12 | A viewer's End named an earlier frame than the last, mostly sequence 0, although the origins were not both lost. Either the relay's link was congested, or one origin was down and the other's link was congested | `random`, seeds 7 to 9, `match_end` | Open. Both runs of seed 9 had it |

F11 needs one coordinator killed, another wiped, and the first restarted before the third detects its quorum loss. The
restarted one then started and stopped etcd about 6,000 times. The first guess, that a rejoined member cannot restart from its
disk, was wrong: with 2 s of downtime it can. The second guess is that it commits its own removal. The same run logged a
recovered panic in a coordinator, `cannot process message to mismatch member`. No check reads the logs.

F2 and F10 were rare, so their absence from a few runs is weak evidence. F1 and F3 to F9 did not recur.

## Runs of the second audit

The host's load average was 44 to 121 on 32 cores. No run was repeated.

| Commit | Seed | Checks | Violations | Excused | Invalid |
|---|---|---|---|---|---|
| `f6f4301` | 1 | Unchanged | 43: F2 40, F4 1, F6 1, F7 1 | | 15 late frames, 7 `fast_viewer` |
| `03491aa` | 1 | Revised, with the old stall rule | 6: F2 | F4 40, F6 1, F7 1 | 37 late frames |
| `fab7db7` | 1 | Revised | 30: F2 19, F3 2, F9 9 | F4 30, F6 1, F7 1 | 10 late frames |
| `fab7db7` | 2 | Revised | 33: F2 32, F8 1 | F4 43, F6 1, F7 1 | 21 late frames, 1 `keyframe_spacing` |

## Findings of the first two audits

| | Finding | Scenario and check | First seen | At `fab7db7` |
|---|---|---|---|---|
| F1 | A match whose End was confirmed got a new grant if no coordinator had heard of the End | `encoders`, `responses` | `1dcf44a` | Not seen since `55ff113` |
| F2 | Viewers with a constant rate of 30% to 75% of the bitrate got frames up to at least 3.0 s old, mostly after a failover or an encoder gap. Shaped viewers were also closed by several relays in a row | `slow_frame_age`, `shaped_frame_age` | `1dcf44a` | Open, see below. Slow readers fell from 407 late frames to 2 at `32e85f5`, where shaped links had 47 |
| F3 | Origin failover by partition requested a keyframe for matches with only fast viewers | `live`, `keyframe_cause` | `2b4fad3` | Open. Absent from `8213057` on, then two requests for the match whose encoder pauses for 3.1 s, when its origin was isolated |
| F4 | Requested keyframes added 11% over 134 s. The guarantee then gained a burst of eight | `live`, `keyframe_cost` | `2b4fad3` | Documented limit: each origin change may start a new burst. They added 12.3% at `f6f4301` |
| F5 | A viewer's End named an earlier frame than the publisher's End (9 of 38, 0 of 62), so it cannot detect a missed tail | `random` and `encoders`, `match_end`; intermittent | `55ff113` | Not seen since `f6f4301`. At `32e85f5`, one partition of an origin from the relays sufficed |
| F6 | If the origins restart after confirming End and before reporting it, tickets are still issued 40 s later | `abandonment`, match `unqueried-end` | `544248e` | Documented limit. Tickets stop after about 120 s, but see F8 |
| F7 | As F6, with coordinators also cut off from the archive: the ended match gets a new epoch. Its frames are saved and replayable | `encoders`, match `unreachable-end` | `a09c786` | Documented limit |
| F8 | An ended match still got tickets after 125 s. Coordinators accepted heartbeats after the End, but regained quorum only 0.7 s before an origin was killed. Later coordinator faults may have restarted the abandon timeout. The documented limit covers neither | `random`, seed 2, `ended_match` | `fab7db7` | Open |
| F9 | Nine fast viewers missed the last four frames of a crashed encoder. No archive disk has them, and they were not saved. The audit's crash discards unwritten messages, and the record does not show whether these were written | `encoders`, seed 1, `fast_viewer` | `fab7db7` | Open. May be an error of the audit |

F2 at `fab7db7` is 50 of 49,535 frames on shaped links and 1 of 141,370 at slow readers, up to 2.48 s old. Of these, 44
arrived 2.3 to 3.5 s into a connection with 30% or 45% of the bitrate, six on older connections, and one was a
connection's first frame. Many arrived together, as after a retransmission. The brief says that such frames are dropped
rather than sent late, so none is excused, not even one sent before the first acknowledgement.

## Causes

### F2: the scheduler overestimates the rate after a tail drop (fixed)

This analysis precedes the fix, which [proven-capacity.md](proven-capacity.md) describes.

A connection's first flight overflows the link's queue. TCP holds back what follows the lost segment, and the viewer then
acknowledges it all at once. With few earlier samples, that burst dominates the estimate: on a link of 180 kbit/s, one
acknowledgement raised the sustained rate from 50 to 873 kbit/s. The scheduler then completes frames up to 1.7 s old, which
often overflow the queue again.

An instrumented build reproduced this with the audit's clients and no fault: 100 sessions of 6 s on links of 180 and
270 kbit/s, a stream of 600 kbit/s, and about 3,300 frames a run.

| Variant | Late frames | `expired` resets |
|---|---|---|
| Unchanged, three runs | 48, 86, 33 | 14, 19, 13 |
| A queue of 5 s instead of 200 ms | 0 | 0 |
| The estimates capped at the link's true rate | 0 | 0 |
| The reset counts every unacknowledged byte | 33 | 19 |

- In the unchanged runs, all 167 late frames were written after a retransmission, and 159 with a sustained rate above
  1.25 times the link's.
- CPU starvation is not needed. The audit recorded no stall, and the relay's deadline checks ran at most 14 ms late.
- The reset cannot prevent it: its margin is 30 ms, and the link's queue holds about 300 ms. It also forgets a frame that
  was transmitted before its loss was detected, so the kernel can retransmit that frame after its deadline. The last
  variant closes this gap, and frames were still late.
- The one late frame of a slow reader (2.023 s, 41 s into its connection) is unexplained.

### F3: stale state on an origin that had been suspended or partitioned (fixed)

The origin that sent the requests had been paused 7 s earlier. On resuming, an origin reads frames that are over 2 s old
and can record an expired reference, although the other origin delivered them. That state survived until its next
activation. The second request was the repetition after 500 ms. Activation now clears the state if a root has passed
the frame.

With 120 intermittently idle encoders and nine origin faults, 73 activations found such state, and 71 cleared it. One
match still got unneeded requests: its encoder returned to an origin whose partition had just ended, and whose reports
from the roots were out of date.

A report that arrives within 250 ms of the end of a silence may have waited in a socket buffer, so it no longer counts as proof
that the roots lack a frame or are starved. A frame captured since the activation needs no such proof. Activation also discards
a request that was left open. `TestStateFromBeforeAPartitionCausesNoKeyframeRequest` has the three cases.

### F4: each origin had its own burst (fixed)

The publisher now holds the budget, or else the next origin starts without a burst. [keyframe-requests.md](keyframe-requests.md)
has the options.

### F6 and F7: only the origin reported an End (fixed)

A grant now needs proof that no End was confirmed, and coordinators poll the archive for matches without an encoder.
[match-end.md](match-end.md) has the options. The `abandonment` scenario now takes 12 s.

### F8: every quorum loss restarted the abandon timeout (fixed)

The coordinators had no quorum for about 5 s after the End, and the origin was killed 0.7 s after it returned, so this
began as F6. Each sweep without a quorum then discarded all idle times. Every coordinator lost its quorum or restarted
as late as 99 s into the run. The timeout is now suspended instead. Since the fix of F6, an ended match does not wait for it.

### F9: probably an error of the audit (not proven)

The four frames were captured in the last 70 ms before the crash, which is below the audit's stall threshold. The crash
discards messages that the audit's writer goroutine has not yet written. An origin reads what was written: 30 crashes
lost no frame, 20 of them at the end of a 150 ms suspension of both origins.

### Backoff delays a failover after repeated origin faults (fixed)

With an origin fault every 6 to 8 s, fast viewers lost 28 to 41 frames four times, in 2 of 360 matches. The audit's
publisher stayed on a silent origin for about 2 s, in two cases until exactly 8 s after its previous move. That is the
protocol's longest wait between moves, which exempts only an origin that closes or drains. The protocol did not say when the
wait resets. The product's publisher resets it sooner: in the simulation it lost nothing with a fault every 7 s, but lost frames
in 11 of 200 runs with one every 2.5 s. The protocol now states the reset, and permits a move during the wait if neither origin
is overloaded ([failover.md](failover.md#moving-during-the-backoff)).

### Runs after these fixes

The audit's clients were unchanged, so they held no keyframe budget and used the older backoff. Each run had 4 cores.

| Commit | Seed, scenarios | Scheduling stalls | Result |
|---|---|---|---|
| `ff0a729` | 2, all six, at a load average of 60 to 104 | 2,484 | 146 violations, see below. No grant for an ended match |
| `08be152` | 1, `live`, `encoders`, `abandonment` | 0 | 7 violations, all F2. None of `ended_match` or `keyframe_cost` is excused |
| `1c0a0d9` | 2, `random`, `recovery` | 0 | 35 violations, all F2. Nothing is excused |

The first run was not fully analyzed. Most violations followed the loss of five encoders. One was silent long enough to be
replaced. Four got `bad_frame` for a skipped sequence, probably because the audit reads the clock again for each resent frame and
stalled between two. A gap of one frame coincided with its encoder's crash, at which the audit can discard a Saved message. In
addition, 22 fast viewers lost frames at two origin faults, and seven viewers got an End that named no frame.

## Documented limits against the brief

| Limit | Verdict |
|---|---|
| The keyframe budget restarts on failover, if the publisher keeps none and no frame is saved | Compatible. The brief promises only the 500 ms spacing |
| Tickets continue until a coordinator with a quorum finds the End | Compatible. No further grant is permitted |
| A full origin admits a new match whose publisher omits `starting` (F13) | Compatible. The brief promises no admission control. Such matches can use the capacity reserved for failovers |
| An encoder waits up to 8 s if its new origin fails at once | A gap: the brief promises 29 of 30 frames, though only while relays fail. No check excuses it |
| A frame is occasionally late behind a token bucket with a burst above 4.5 kB or a queue below 200 ms | A gap: the brief says that such frames are dropped rather than sent late. Clients do not present them. The audit's links (3 kB, 200 ms) do not test it |

## Review of the changed checks

The changes are those under [Errors of the audit](#errors-of-the-audit).

| Change | Verdict |
|---|---|
| `setsid`; periodic stalls | Sound. Neither changes what is required |
| `saved_on_disks` skips a deleted match | Too wide: its frames were never checked. It is now replayed before its deletion, and skipped only in later scans |
| `fast_viewer` skips a partitioned encoder | Too wide. Its frames from before the partition are due again |
| The long outage stops all archive nodes | Weaker: an origin that settles for one copy after a timeout would pass. Both outages now run |
| `keyframe_cost` allows a burst | Right, but a total over the match hid local excess. The budget now applies to every interval |

A stall also invalidated every late frame from 2 s before to 4 s after it, which hid 37 of 43 in one run. It must now lie
between capture and arrival, and invalid cases are printed.

## Documents

These were met at `fcc002d`. The documents now cover all of them, and the clients use the documented timeouts.

| | Omission | What the audit did |
|---|---|---|
| D1 | No timeout for a viewer's failover attempt or for state `connecting`. Two stuck attempts block all others | Closes an attempt after 1.4 s |
| D2 | No rule for closing a silent origin connection | Closes it after 3 s |
| D3 | JSON field types: `state` is a number in Accept and a string in ReplayInfo; `roots_newest` has none | Assumed a number for both, which failed every replay of the first run |
| D4 | Whether `match_ended` confirms an End whose echo was lost | Assumes that it does |
| D5 | A viewer's Report gets `forbidden`, but its Chunk and End get `bad_request` | Expects the observed codes |
| D6 | A flooding viewer was once closed without `rate_limited` | Repeats the probe ten times; it has not recurred |
| D7 | How and when coordinators learn of an End | Expects it within 40 s |

## Errors of the audit

- A paused node got SIGHUP when its process group was orphaned. The scenario then wiped that node, which held the only
  copy, and reported lost frames. Nodes now start with `setsid`.
- `saved_on_disks` expected a deleted match's frames, and `fast_viewer` expected those of a partitioned encoder.
- Stalls could follow each other for longer than the End timeout. They are now periodic.
- With one archive node left running, a 38 s outage made no gap, presumably because repair copied its frames. The
  scenario now stops all of them.
- `keyframe_cost` first allowed no burst. It follows the changed guarantee.
- An encoder's crash discarded frames that were recorded but not yet written, which probably caused F9. It now writes them first.
- `keyframe_spacing` compared arrival times. With the documented timeout of 4 s, a connection survives an origin's isolation, and
  TCP then delivers its requests together. The check now requires send times 500 ms apart that fit the arrivals. Only a
  request at the end of such a silence may be older than 100 ms, and that jitter applies once to a series, not to each pair.
- The narrowed `ended_match` counted a wiped coordinator toward the quorum from its restart. It cannot vote until it has
  rejoined, and in that run tickets stopped within 0.3 s of the quorum's return. The rejoin is now recorded as a fault.

The fourth audit [reviewed and tightened](#review-of-the-third-audits-checks) the last two replacements.

## Strictness of the exemptions

A second model read the second audit's changes, and found four exemptions broader than the documented limits. The third audit
changed them, and each has a test with a record just outside it.

| Exemption | It was too broad because | Now |
|---|---|---|
| `findBudgetExcess` | Every origin activation added a burst | Only a failover without `has_keyframe_budget` and with `saved_through` 0 does |
| `isEndUnreported` | One coordinator's fault counted despite a quorum, and tickets could continue for 125 s | Removed. Tickets must stop within 10 s instead of 40 s, or within 40 s if the End was never discoverable for 10 s |
| `isArchiveUnreachable` | Its two faults did not have to overlap | Removed. No grant after an End is excused |
| `permitsShortEnd` | Its two faults did not have to overlap | Both origins must be lost at one time |

## After the fixes for F3 and F8

Commit `1a74122`, seed 1, on an idle machine with no scheduling stall: 49 of 23,414 frames on shaped links were late, by up
to 0.38 s (F2). No other check had a violation.
