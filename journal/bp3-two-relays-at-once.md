# BP3 (open): a distant viewer loses frames when its relay and its standby's fail at once

**Shown by** `TestKnownBugBP3TwoRelayPausesCostDistantViewersFrames`, in the simulation and on real processes. Single faults of joiners and of waiting viewers
are [fixed](joiner-failover.md), and two simultaneous faults cost no frame up to a round trip of 120 ms.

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

[BP29](site-loss.md), the loss of a site, needs the same second standby, in another site.
