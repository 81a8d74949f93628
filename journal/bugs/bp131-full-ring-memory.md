# BP131: a full `--ring-memory-mib` refused nobody

**Found by** an independent model tester. With four times the matches that the memory holds, the rings were shorter than a failover, and viewers lost the rest of a GOP.

**Cause.** The rings evicted frames early, and the admission did not know of them.

**Fix.** A viewer may add a match only while 2.1 s of all matches fit, at their reserved rates. One that fails over, or a child relay, may go to twice that, because a refusal
would cost it frames, and the tester saw no loss at 2.5 times the memory. Viewers of matches that the relay already carries are not limited.

**Test.** `TestFullRingMemoryRefusesOnlyFurtherMatches`. In the tester's case, no admitted viewer missed a frame.

**Cost.** 116 of its 300 later viewers were refused. Tickets do not know this limit, so such a viewer tries one relay after another.
