# T9 (narrowed): the checker excused more frame loss than a fault must cause

**Found by** a model that read the checker, together with [T3](t3-late-frame-exemptions.md). After an encoder's pause, a viewer could lose a whole later GOP without a violation.

**Cause.** An exemption was a fixed time around its cause, and it covered each window of 30 frames that touched it. Its bounds came from passing runs.

**Fix.** An exemption now covers single frames, and what the run observed ends it. The old bounds remain as outer limits. The rules are in
[the scenarios' manual](../../scenarios/README.md#violations), and these are the reasons.

| Rule | Reason |
|---|---|
| A frame that was saved before the encoder's problem began is not exempt | It had left the encoder |
| A new epoch ends the exemption of an encoder's fault | It starts with a keyframe, on a connection that is already open |
| A gap that begins at the live edge after the cause has ended is not exempt | The frame before it shows that the path works and has no backlog |
| A gap of a `no_resume` viewer that ended before the fault is not exempt | The fault came later |
| A keyframe from 1 s after an encoder's pause, or after a `no_resume` viewer's new connection, ends the exemption | It needs no reference, and the path exists |

A slow host delays acknowledgements, connections and arrivals, and each of those extends the exemption.
A frame that is not exempt has the same 2 s to arrive as any frame without a fault.

**Test.** `TestEncoderFaultExemption`, `TestSlowUplinkExemption` and `TestNoResumeExemption` replace the nine cases of `TestFastFrameLoss` about exemptions.
The first includes the former expected failure. No run in this table had a `fast_frame_loss`. All were on three cores.

| Scenario | Runs |
|---|---|
| The end-to-end scenarios `archive_faults`, `network_uplinks` and `keyframes_and_bitrate` | Eight of each, three at once. With the race detector, three, six and three, of which four were invalid for lack of CPU |
| `encoder_uplinks` | One, in which the load generator fell behind |
| `origin_faults`, `keyframe_storm` and `distant_uplinks`, with fewer matches or viewers | One, one and two |

Other runs asked far more of those cores than they have: six scenarios at once, three with the race detector on one core, and the whole of `distant_uplinks`.
They were invalid, and most lost frames in groups without any exemption too.

## What remains

The specification of the scenarios allows each of these, and the checker excuses no frame beyond it.

| Exemption | What is not shown |
|---|---|
| A keyframe within 1 s of a `no_resume` viewer's new connection may be missed | That second is a margin for slow hosts, and is not derived |
| The limits of `starved_cluster`, `undersized_links`, `surplus_failover` and `rehearsal_overload` | That the counts are near the least possible. No change was tried |

The checker does not see TCP's retransmission timer, so it excused 3 s after a slow uplink and 1 s after an encoder's pause. But it sees when each frame was saved. A keyframe
that was saved within 500 ms of its capture has reached the origin in time, and now ends both exemptions. `TestSlowUplinkExemption` includes the former expected failure. Loss before a viewer's first frame is not counted either, but no promise
covers it, and `first_frame_p99_ms` bounds it.
