# BP7: a failover to nearly full relays cost frames

**Found by** the scenarios `crowded_failover` and `loaded_failover`, which lose frames in up to half of their runs.

**Cause.** The surviving relays have almost no CPU left for the handshakes of the viewers that resume, and their estimate refuses some that they could serve.

**Attempt.** Admitting every resuming viewer and pausing handshakes later [lost more frames](../decisions/admission-order.md#against-the-release-and-a-looser-limit), and was not kept.

**Fix.** The CPU's estimate no longer refuses or revokes standbys. A Resume is judged instead, against the cost at five writes per second.

**Test.** `TestNearlyFullNodeTakesTheResumingViewersThatItCanServe` and `TestCPUKeepsEveryStandbyAndRefusesOnlyTheSurplusAtItsResume`.

## Standbys were the limit

A throwaway build logged each relay's load every 250 ms. The workload is `main_job` with two relays and 2,100 viewers, so that one core on kernel links gets them all.

| | `88be0893` | With the fix |
|---|---|---|
| Standbys on the survivor before the kill, of about 1,100 | 710 | 1,100 |
| Its viewers 0.5 s after the kill | 1,717 | 2,020 |
| Fast frames missed | 46,810 | 0 |
| Fast viewers' longest freeze, in s | 14.1 | 1.2 |
| Their p99 frame age, in ms | 255 | 407 |

Before the kill, the survivor estimated a utilization of 0.48 to 0.62 and promised room up to 1. The estimate then rose by a quarter, because resumed viewers
catch up, and it revoked 152 standbys whose Resume was on its way. Everybody without one needed a handshake, of which a core with a queue of 270 ms does 30 per second.
The earlier attempt had changed what happens after that handshake, and so could not help. Beyond a wait of 300 ms, more latency saves almost no CPU, because the bytes remain, and viewers leave after 500 ms of silence.

A standby whose relay is beyond a utilization of 1.1 now answers `starved`. A viewer that still has a source, such as one that was asked to move, then stays where it is.

## Beyond the capacity

The run above already exceeded it slightly: the survivor refused or shed about 300 viewers, apparently all of them phones, which had resumed last.
With 2,400 viewers it took 2,150, refused about 250 at their Resume, and shed about 420 between 2 and 3.5 s after the kill. Fast viewers missed 66,735 frames.
It had 2,040 again 10 s later, so it shed too many: viewers that are equally far behind time out together. A lower limit for a Resume would have been right in this run.
It was not adopted, because the estimate for 1,000 viewers varied between 0.48 and 0.62 on a steady relay, and it would refuse viewers who fit in other runs.
New viewers waited up to 10 s for any answer meanwhile, because the handshakes' queue stayed at its limit.

`main_job` with 5,000 viewers refused nobody, and its fast viewers missed no frame, at a p99 of 160 ms. `a51fab15` had refused 189.

**A CPU quota is a poor small copy.** With a quarter of a core, the pause between handshakes stays the same, so they take four times their share. A survivor there fell from 1,016 to 625 viewers.

## Full tickets

A relay at a utilization of 0.55 had handshakes waiting for 230 to 520 ms while a crowd arrived, and its tickets said that the service was full. Each such viewer waited about 4 s,
and then needed one or two more handshakes. Tickets now say so from 800 ms, or from 300 ms at a utilization of 0.8. A viewer who can stay on the connection of its request is served regardless.
In `main_job` with 5,000 viewers, one slow core then still gave 65 fast viewers a full ticket, because placement had sent them to less busy relays. Its backlog said nothing about those, so such a ticket is no longer full either.

That alone made `cpu_at_125` fail, whose crowd brings 200 joins per second to each core. A viewer who is admitted opens a standby, so those were 45% of the handshakes, and the queue grew to its limit.
The Accept now delays the first standby by 15 to 60 times the handshakes' wait. The relay decides that, because the wait makes a joiner's own first round trip look distant.

| `cpu_at_125`, one run each | Longest answer | The crowd's p99 first frame | Longest wait of a handshake |
|---|---|---|---|
| Standbys at once | 5.5 s | 9.4 s | 2.5 s |
| Delayed | 1.9 s | 1.7 s | 1.2 s |

The cost is that such a viewer needs a handshake if its relay fails in that time.

## Second standbys took the promises

`tight_failover` passed twice, and then failed twice once distant viewers had a second standby. Those filled each relay's room for promises, so some viewers had no standby at all, and froze for 1,052 ms.
In the other run, the failover itself revoked a promise while its Resume was on its way, on a relay that ended 33 viewers below its limit. That viewer missed 60 frames.
A second standby now yields to first ones, and a revoked standby stays open for a second.

## Repeated runs

| Scenario | Valid runs | Invalid runs, whose load generator had too few cores |
|---|---|---|
| `crowded_failover` | 4 of 4 passed, before second standbys existed | None |
| `loaded_failover` | 5 of 5 passed, likewise. One had a freeze of 1.2 s | One later run, in which joiners missed 101 frames |
| `tight_failover` | 6 of 6 passed with the last two changes, on six seeds | Three that shared nine cores, and lost frames |

The first two no longer fill these cores: a survivor's p99 frame age was 74 to 115 ms. So they say little about a full relay, unlike the runs with 2,100 and 2,400 viewers above.

## `wide_tree`

That scenario runs 128 nodes, 2,000 encoders and 7,500 viewers on one machine. These runs had 32 virtual cores:

| Code | Other load | CPU in use | Result |
|---|---|---|---|
| `3c65ee8` | None known | Not measured | Invalid, with 6.1 million `fast_frame_loss` |
| `575b29b` | None known | Not measured | Valid, with 333,865 `fast_frame_loss`. Saving fell behind from 27 s, before the first fault |
| `575b29b` | Compilers | 89 to 99% | Invalid, with 1.3 million |
| `9f3e856` | None | 84 to 87% | Passed |
| `9f3e856`, with 400 unwatched matches instead of 1,900 | None | 66 to 75% | Passed |

No change between `575b29b` and `9f3e856` aimed at it. Without relays and viewers, the same 2,000 encoders caught up within 11 s after all archive nodes had paused for 1.5 s, so a backlog
does not sustain itself while there is CPU. The failures are therefore attributed to a full machine, whose speed varies. That is an inference, and no test in CI shows this case.
