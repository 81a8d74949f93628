# T7: `TestFindEndedMatchesNeedsOneNodeAndSealsNothing` failed on busy cores

**Found by** a model, in one run with the race detector.

**Cause.** It was the test's fault. The query skips a node that takes over 2 s for a batch of 1,000 matches, and coordinators
repeat it periodically. The test asked once. With 14 copies on one core, all failed, and an added log line showed that timeout in each.

**Fix.** The test repeats the query until it has a result, and then checks that result as before.

**Cost.** None.
