# T2 (narrowed): the scheduler's properties fail beyond their default seeds

**Shown by** `TestKnownBugT2SchedulerPropertiesFailBeyondTheirDefaultSeeds`. The properties pass with `-seeds 36`. At `-seeds 72`, four simulated viewers
have a violation, where seven had.

| Cause | Fix | Effect in the model |
|---|---|---|
| The estimator trusts at most 100 ms of the handshake's round trip, and counted the rest as transfer time | Two samples of one write confirm it, except for 200 ms | Of 4,800 fast joiners beyond 340 ms on a relay that runs every 100 ms, 12 miss frames instead of 66 |
| A round trip that is too short by a frame interval makes a link seem always busy, and the low rate then confirms that round trip | A larger write that takes no longer than the least sample bounds the transfer time | Of 6,000 viewers of narrow streams, 4 do not recover instead of 10 |
| A child relay with a low estimate got one frame in each round trip, whose sample could not raise it. It stayed at a few frames a second | Its idle link gets up to 9,000 bytes | One failure of the recovery property less |

**Tests.** `TestDistantJoinersOfABusyRelayLoseNoFrame` and `TestChildRelayRecoversOnALongerRoute` failed without the fixes. The second rule has no test of its own,
but without it `TestDeliveryRecoversFromArbitraryConditions` fails at its default seeds.

**What remains.** Three of the four are fast viewers at 382 to 399 ms on such a relay. The fourth gets a late frame at 13 kbit/s, where queued heartbeats count as distance.

**Attempts.** Trusting up to 200 ms of the handshake ended the failures of those 4,800 joiners. But 48 instead of 2 of 16,000 weak viewers with an overstated
handshake then got a late frame. A limit of 400 ms had failed in the same way. Letting a joiner's first keyframe wait for a better estimate changed nothing.

## The late frame at 13 kbit/s

A write counted as one on an idle link as soon as all chunks were acknowledged, although a second of heartbeats was still queued. Two such writes raised the round trip
from 167 to 650 ms, and the next sample then showed three times the link's rate. A link is now idle only once its heartbeats are predicted to have left.
Of 12,000 viewers at 3 to 15% of streams of 250 and 600 kbit/s, 2 get a late frame instead of 22. Those two were not traced. `TestQueuedHeartbeatsDoNotCountAsDistance` failed without the fix.

At `-seeds 72` no frame is late. One viewer on a route of 498 ms still loses a few T1 frames, because its round trip is underestimated by 47 ms.
