# BP78 (open): a failover beyond a round trip of 300 ms costs frames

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

**Test.** `TestKnownBugBP78FailoverBeyond300MsCostsFrames` is expected to fail.
