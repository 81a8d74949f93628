# BP3 (narrowed): a distant viewer loses frames when its relay and its standby's fail at once

**Shown** in the simulation and on real processes. Single faults of joiners and of waiting viewers
are [fixed](../decisions/joiner-failover.md), and two simultaneous faults cost no frame up to a round trip of 120 ms.

**Cause.** A third relay needs a new connection. Detection takes up to 0.5 s, and the five round trips until the first byte take 1.5 s at 300 ms, before TCP's slow start.
No sender can deliver the missed frames within 2 s then, so the connection must exist before the fault.

**Attempt.** A viewer beyond 100 ms that gets every frame kept a second standby. These are simulations, and the second column has 800 seeds with one fault.

| Variant | Seeds of 40 that lose frames when two relays pause | `TestRelayPausesCostNoFrame/distant_joiner` |
|---|---|---|
| One standby | 40 | Passes |
| Two, both with padding | 3 | 28 seeds fail, and so do 4 of `TestFaultSchedules` |
| Two, only the first with padding | 12 | Fails |

It was not kept, because it trades a double fault for losses at a single fault, and does not remove the bug. The failures were at round trips over 200 ms.
The probable cause is that the further handshake and padding share a link of 1.5 times the bitrate with a joiner's backlog.
A second standby would also take the room that a relay promises to the first standbys of other viewers.

[BP29](../decisions/site-loss.md), the loss of a site, needs the same second standby, in another site.

## A later second standby

The attempt failed because both standbys opened at the join. The second now waits until the first is warm and a relay has measured the link, and then for 1 to 2 s.
It exists only beyond 120 ms, at level `full`, and on a relay that is not busy. The cells count the seeds of 100 that lose frames.

| Fault | Before | After |
|---|---|---|
| Two pauses at 120 to 200 ms | 39 | 0 |
| Two pauses at 200 to 300 ms | 100 | 0 |
| Two crashes at 200 to 300 ms | Not run | 0 |
| The relay crashes and the first standby's pauses, at 200 to 300 ms | Not run | 24, and 2.5 with the shorter timeout below |

| Detail | Reason |
|---|---|
| The second standby outlasts a move until the new relay speaks | After a crash the viewer resumes without a Ping, possibly on a relay that has failed too |
| That relay gets a round trip and 200 ms | The usual timeout caused the 24 above |
| Only the Pong of a later Ping then counts | An earlier Pong overtook the new relay's frames behind the old relay's backlog, and caused a second move |
| The first standby is preferred for 30 ms | The second may be in a site that lacks the match |
| A dial during a silence sends the cursor in its Subscribe | It saves one of five round trips. The old connection stays until the Accept, which answers the [earlier objection](../decisions/silent-standby.md#design) |

**Real processes.** `experiments/distant-failovers/double_faults.yaml` has 160 viewers at 120 to 300 ms on kernel links, one pause, and then two at once. Each row is one run.

| Frames missed | 60 viewers without loss | 40 at 160 to 220 ms with 1% loss | 40 at 250 to 300 ms with 1% loss | 20 of the still picture | Dials | Relays' CPU | Egress |
|---|---|---|---|---|---|---|---|
| Before | 958 | 1,043 | 2,170 | 1,539 | 925 | 9.2 s | 1,873 MB |
| Without the fix of [BP59](bp59-failover-after-still-picture.md) | 60 | 0 | 177 | 1,646 | 1,034 | 10.5 s | 1,924 MB |
| After | 0 | 73 | 328 | 1,200 | 1,066 | 10.5 s | 1,948 MB |

So an audience that is all distant, with three faults in 44 s, costs 15% more dials, 14% more CPU time and 4% more egress. Part of that is the frames that it no longer misses.
Viewers within 120 ms cost nothing more. The 1,200 frames are one GOP of each viewer, in the double fault. Its keyframe had 153 kB and was captured at the instant of the fault.
Probably the third relay also had to start that match, with both of its parents paused.

**What remains.** Two pauses in the first second after the first frame cost frames in 9 of 100 seeds up to 120 ms, and in all beyond 200 ms.
After 4 to 6 s, as in the former expected failure, 8 of 300 seeds at 200 to 300 ms still lose frames. From 7 s on none does, but 10 of 300 freeze for 1.5 to 1.6 s.
`TestKnownBugBP3TwoRelayPausesCostDistantJoinersFrames` shows that. `TestDistantViewersLoseNoFrameInAFailover` has the fixed cases.
