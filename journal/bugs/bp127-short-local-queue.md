# BP127: a short queue on the relay's own host was never detected

**Found by** an independent model tester. Behind a qdisc with a queue of 15 ms, a relay admitted 100 viewers where 33 fit, and all lost about half of their frames.

**Cause.** The queue was too short to delay the probes, and TCP counts no loss for a packet that its own host refuses.

**Fix.** TCP_INFO counts such a packet as sent each time, so the excess over the written bytes gives the number of drops. They count as losses, and the relay measures the link as it does a policer.

**Test.** `TestPacketsThatTheHostsQueueRefusesAreCounted` and `TestPacketsThatTheHostDropsCountAsLosses`. In the tester's case, the relay measured 91 of 100 Mbit/s, and the first 15 viewers lost nothing.

**Cost.** As with any policer that viewers fill gradually (BP5), 8 later viewers were admitted and then shed. A fair queue such as `fq_codel` was not tested.
