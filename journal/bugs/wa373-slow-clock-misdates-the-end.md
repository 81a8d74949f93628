# WA373: With a slow clock on one coordinator, a match ends before it starts

**Found by** an independent model tester.

**Cause.** `ended_at` is the local time of the coordinator that records the end.

**Open.** Raising it to `started_at` was rejected: two interruptions could then have the same time, which also identifies the end that a delay has released, so the second would be released early. The untried fix takes the median of the coordinators' clocks, which heartbeats already carry, and reports a skewed node.

**Test.** `TestKnownBugWA373CoordinatorWithASlowClockEndsAMatchBeforeItsStart`.
