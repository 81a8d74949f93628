# BP4 (open): An origin's failure costs frames on a lossy uplink

**Found by** the measurements of [the publisher's standby](../decisions/publisher-standby.md). Up to 3.6% of such failovers cost frames with CUBIC, and 0.4% with bbr.

**Cause.** The standby connection was idle, and a loss in its first round trips keeps TCP below the stream's bitrate.

**Test.** `TestKnownBugBP4OriginFaultCostsFramesOnALossyUplink` is expected to fail.

## Attempts, also on T2

The model's uplink tests ran with 1,200 seeds, and the expected failure of BP4 with its 100. The table counts the runs that lost frames.

| Variant | After an uplink fault | After an origin fault | BP4 |
|---|---|---|---|
| Unchanged | 13 | 21 | 3 |
| A live window of 400 ms | 16 | 19 | 3 |
| A live window of 1,200 ms | 33 | 29 | 3 |
| A window of two round trips and 100 ms for 3 s after a move | 15 | 21 | 3 |
| No queue for backfill | 12 | 21 | 3 |
| A probe of the standby after 200 ms | 13 | 19 | 2 |
| A redial after 1.2 s of an outage | 16 | 21 | 3 |
| The model's origin reports a standby's lost packets, as the real one does | 16 | 19 | 2 |

No variant gains more than the noise, so none was kept. Every failing link has a round trip of over 120 ms. In three traced failovers with
CUBIC, the new connection carried about half of the stream's bitrate for 3 s. In one with bbr and a short queue, it stalled twice.
The publisher cannot send faster than TCP lets it, and a browser cannot choose the algorithm. Spreading the backlog over several connections is left to try.

With the [test of the active path](../decisions/slow-path-to-an-origin.md), the expected failure has 2 of its 100 seeds. That test cannot help, because it waits 3 s after a move and needs a second working origin.
