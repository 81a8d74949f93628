# BP78 (narrowed): a failover beyond a round trip of 300 ms costs frames

**Found by** a model that removed the simulation's exemption for such viewers ([T3](t3-late-frame-exemptions.md)). It was not tried on real processes.
The [guarantees](../docs/guarantees.md) cover a relay's failure only up to 300 ms.

**How it shows.** The viewer's relay is paused. Each cell counts the seeds of 100 in which the viewer lost frames.

| Round trip | In the second after its first frame | 6 to 7 s after it |
|---|---|---|
| 300 to 350 ms | 1 | 0 |
| 350 to 400 ms | 12 | 0 |

In the random schedules, a throttle of the relay also costs joiners frames, and one established viewer lost frames after a partition (seed 6678).
Two other seeds, 10068 and 11642, each lose two T1 frames. Those were not traced.

**Probable cause.** The silence timeout, the standby's Pong, the Resume and TCP's slow start each grow with the round trip. A joiner is also still behind the live edge,
so its next frames expire before the new relay can deliver them.

**No fix was tried.** The [joiners' margins](joiner-failover.md) were chosen for 300 ms, and larger ones delay every distant viewer's first frame.

## Up to 400 ms

The probable cause was wrong. The joiner's standby was still receiving its padding at the fault, and the Pong waited behind it. TCP's slow start had made the first keyframe
look slow, so the viewer had asked for the padding only at its first picture.

| Change, cumulative | Seeds of 100 that lose frames at 350 to 400 ms, in the first second |
|---|---|
| None | 7 on a link of 1.5 times the bitrate, and 14 at 4 times |
| The viewer measures its link with 12 kB of padding, which TCP sends unpaced, and warms up while it has no picture | 1 and 4. With mixed links, 5.5 |
| Padding counts as the answer once the Pong is due | 0 of 200 with mixed links |

That last row did not hold. A later run of the final code had a loss in 5 of 300 seeds at 350 to 400 ms, the first in seed 85, and the regular test has 80. They were not traced.

At 400 to 450 ms, 1 of 100 established viewers loses frames, and at 450 to 500 ms, 69 of 100 joiners. That matches the [arithmetic](../docs/guarantees.md#distant-viewers).

**Other faults.** A harsher variant of the random schedules has three relays and one viewer on a link of 1.5 times the bitrate, so its standby's relay lacks the match.
It loses frames in 15 of 800 schedules at 300 to 400 ms, and in 4 of 1,600 at 200 to 300 ms. The traces show three causes.

| Cause | Outcome |
|---|---|
| A relay resumes from a pause, reports `starved` for a moment, and the viewer leaves it although its backlog is arriving | Fixed: the viewer stays while that relay delivers more than the bitrate |
| It resumes while the viewer's close is on its way, and its backlog delays the next relay's frames | Open. The relay cannot know for half a round trip |
| A throttled relay reports `starved` late, and the Ping takes another round trip | Open. Leaving without the Ping gave 6 instead of 15 beyond 300 ms, but 7 instead of 4 below, because some viewers moved to a paused relay |

So the random schedules still excuse a failover beyond 300 ms. `TestKnownBugBP78FailoverBeyond450MsCostsFrames` is expected to fail.
