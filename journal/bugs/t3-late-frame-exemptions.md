# T3: the checker excused late frames of any age

**Found by** a model that read the checker. One lost packet, any slowdown, or any fault on the path excused a late receipt, however late it was.

**Fix.** With [Deadline](../decisions/late-frames.md#the-viewers-deadline), the product no longer needs most of these exemptions.

| Exemption | Now |
|---|---|
| A lost packet | Removed |
| A frame sent before the first acknowledgement | Removed |
| A fault of the encoder, or of a node above the viewer's relay | Removed. The relay knows the age of each frame that reaches it |
| A slowdown of the link | It excuses only the time that the link would have saved at its earlier rate. A sender can neither foresee it nor recall bytes |
| A fault of the viewer's relay | It excuses only as long as it lasted. A relay can be paused between its decision and its write |

Both still count from 1 s before the capture, because the estimate needs acknowledgements to follow a change. That second is not derived.

The scheduler's model applies the same rule to viewers that obey Deadline. The others keep the old exemptions, as part of [BP2](bp2-late-frames.md).
`TestDelaysRarelyCauseViolations` allowed 9 viewers with a violation, and now allows the 1 that it has.

**Test.** New cases of `TestLate` replace the expected failure. Reduced runs of `lossy_links`, `phone_networks`, slow sockets and narrow links had 1,141 stale receipts.
Slowdowns explained all of them, with at least 359 ms to spare.

The exemptions from frame loss are [T9](t9-frame-loss-exemptions.md).

## The simulation's exemption beyond 300 ms

**Cause.** Beyond a round trip of 300 ms, the simulation excused every frame from 2 s before until 5 s after any fault on the viewer's path, and a freeze of 5 s.

**What a fault must cause.** Without the exemption, 11 of 5,000 schedules with isolated faults failed beyond 300 ms. In the eight that were traced, the viewer
had changed its relay. A fault of an encoder, an origin or a parent looks the same to a distant viewer as to a near one, so it needs no exemption.

**Fix.** Within the old bounds, a frame is now exempt only if the viewer changed its relay, the frame had not expired by then, and it precedes the first keyframe
that was captured after the viewer's Resume arrived. That loss is no flaw of the checker but one of the product, and is now [BP78](bp78-failover-beyond-300-ms.md).

**Test.** `TestOnlyAFailoverExcusesLossOnADistantLink` replaces the expected failure. Three of its five cases fail with the old rule.

**Cost.** Of 10,000 schedules with isolated faults, the seeds 8674, 10068 and 11642 now fail beyond 300 ms. Five others fail with either rule, which is
[BP79](bp79-joiner-failover-on-narrow-link.md). CI runs the seeds below 4,000, and the simulation is deterministic.
