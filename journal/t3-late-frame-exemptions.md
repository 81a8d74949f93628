# T3: the checker excused late frames of any age

**Found by** a model that read the checker. One lost packet, any slowdown, or any fault on the path excused a late receipt, however late it was.

**Fix.** With [Deadline](late-frames.md#the-viewers-deadline), the product no longer needs most of these exemptions.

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

## T9 (open): exemptions from frame loss

These remain, and their bounds come from passing runs. `TestKnownBugT9EncoderFaultExcusesLossAfterItsEnd` shows the first.

| Exemption | What no sender can avoid | What is not shown |
|---|---|---|
| From 2 s before an encoder's fault or slow uplink until 3 s after | Frames that had not left the encoder, and those up to the next keyframe | That this keyframe takes 3 s. The exemption should end at the first keyframe that could arrive in time |
| From 2 s before the fault of a `no_resume` viewer's relay until 5 s after | Such a viewer needs a keyframe, and extra keyframes are rationed | The 5 s, likewise |
| The limits of `starved_cluster`, `undersized_links`, `surplus_failover` and `rehearsal_overload` | Their links or relays cannot carry the demand | That the counts are near the least possible |

No change was tried. Loss before a viewer's first frame is not counted either, but no promise covers it, and `first_frame_p99_ms` bounds it.
