# T7: `TestFindEndedMatchesNeedsOneNodeAndFencesNothing` failed on busy cores

**Found by** a model, in one run with the race detector.

**Cause.** It was the test's fault. The query skips a node that takes over 2 s for a batch of 1,000 matches, and coordinators
repeat it periodically. The test asked once. With 14 copies on one core, all failed, and an added log line showed that timeout in each.

**Fix.** The test repeats an empty query only if it took as long as that timeout. It checks every other result as before.

**Cost.** None.
