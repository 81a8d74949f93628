# BP78 (narrowed): a failover beyond a round trip of 300 ms costs frames

**Found by** a model that removed the simulation's exemption for such viewers ([T3](t3-late-frame-exemptions.md)). It was not tried on real processes.
The [guarantees](../../docs/guarantees.md) cover a relay's failure only up to 300 ms.

**How it shows.** The viewer's relay is paused. Each cell counts the seeds of 100 in which the viewer lost frames.

| Round trip | In the second after its first frame | 6 to 7 s after it |
|---|---|---|
| 300 to 350 ms | 1 | 0 |
| 350 to 400 ms | 12 | 0 |

In the random schedules, a throttle of the relay also costs joiners frames, and one established viewer lost frames after a partition (seed 6678).
Two other seeds, 10068 and 11642, each lose two T1 frames. Those were not traced.

**Probable cause.** The silence timeout, the standby's Pong, the Resume and TCP's slow start each grow with the round trip. A joiner is also still behind the live edge,
so its next frames expire before the new relay can deliver them.

**No fix was tried.** The [joiners' margins](../decisions/joiner-failover.md) were chosen for 300 ms, and larger ones delay every distant viewer's first frame.

## Up to 400 ms

The probable cause was wrong. The joiner's standby was still receiving its padding at the fault, and the Pong waited behind it. TCP's slow start had made the first keyframe
look slow, so the viewer had asked for the padding only at its first picture.

| Change, cumulative | Seeds of 100 that lose frames at 350 to 400 ms, in the first second |
|---|---|
| None | 7 on a link of 1.5 times the bitrate, and 14 at 4 times |
| The viewer measures its link with 12 kB of padding, which TCP sends unpaced, and warms up while it has no picture | 1 and 4. With mixed links, 5.5 |
| Padding counts as the answer once the Pong is due | 0 of 200 with mixed links |

That last row did not hold. A later run of the final code had a loss in 5 of 300 seeds at 350 to 400 ms, the first in seed 85, and the regular test has 80. They were not traced.

At 400 to 450 ms, 1 of 100 established viewers loses frames, and at 450 to 500 ms, 69 of 100 joiners. That matches the [arithmetic](../../docs/guarantees.md#distant-viewers).

**Other faults.** A harsher variant of the random schedules has three relays and one viewer on a link of 1.5 times the bitrate, so its standby's relay lacks the match.
It loses frames in 15 of 800 schedules at 300 to 400 ms, and in 4 of 1,600 at 200 to 300 ms. The traces show three causes.

| Cause | Outcome |
|---|---|
| A relay resumes from a pause, reports `starved` for a moment, and the viewer leaves it although its backlog is arriving | Fixed: the viewer stays while that relay delivers more than the bitrate |
| It resumes while the viewer's close is on its way, and its backlog delays the next relay's frames | Open. The relay cannot know for half a round trip |
| A throttled relay reports `starved` late, and the Ping takes another round trip | Open. Leaving without the Ping gave 6 instead of 15 beyond 300 ms, but 7 instead of 4 below, because some viewers moved to a paused relay |

So the random schedules still excuse a failover beyond 300 ms. `TestKnownBugBP78FailoverBeyond450MsCostsFrames` is expected to fail.

## The five seeds

Of 1,000 joiners at 350 to 400 ms, 16 lost frames, and now 2 do. Traces showed three causes.

| Cause | Seeds | Fix | Losses with it alone |
|---|---|---|---|
| The client took the age of a cached keyframe's first chunk for its transfer time. With one round trip of slow start after it, the link counted as too slow, so the Resume had no `link_kbps` | 85, 259 | The first chunk is never slow | 13, with a first version that excused every gap of one round trip |
| A joiner's frames are 0.4 to 0.6 s old, and the paused relay's kernel keeps delivering them. After 500 ms of silence, the next frame had expired | 156, 203, 214 | Beyond 300 ms, the timeout ends two round trips and 250 ms before the latest frame expires, but lasts at least 300 ms | 6 |
| The fault comes within about 0.1 s of the first frame, and the standby's padding has only opened half of its window | 758, 921, beyond 390 ms | Open | |

A margin of 450 ms gained nothing. Nearer viewers keep their timeout, because a shorter one [hurt weak joiners](../decisions/joiner-failover.md#what-hurt-weak-links).
A relay could avoid the third cause by skipping one more keyframe, which would delay such a viewer's first frame by 2 s. That was not tried: the guarantee ends at 350 ms for a joiner.
At the guarantee's limits, none of 300 joiners and none of 300 established viewers loses a frame.

The regular test now also has those two limits, and `TestJoinersAt400MsRarelyLoseFramesInAFailover` bounds the share beyond them.
`TestKnownBugBP78FailoverAtAJoinersFirstFrameCostsFrames` shows the third cause, in about 1 of 10 seeds.

## Freezes of over 1.5 s

Two cases lose no frame, but exceed the simulation's freeze limit by up to 0.09 s. Both are open.

| Case | Seeds of 300 | Cause |
|---|---|---|
| Two relays pause, at 120 to 300 ms | 10 | The third relay lacks the match, and needs about 0.4 s to get it while two relays of its tree hang. `TestKnownBugBP78TwoRelayPausesFreezeADistantViewerForTooLong` shows it |
| A still picture ends, at 250 to 300 ms | 1 | The relay pauses while a keyframe has already waited 0.5 s for a new rate sample, as in BP59. It is too rare for an expected failure |
