# WA276: The cluster page reported an outage that was over

**Found by** an independent model tester. It said "Viewers get no video" for 8 s after the relays had resumed, and listed a relay twice in the tree of a match with casters.

**Cause.** The verdict used only a mean of 10 s. A relay reports the casters' stream as a second load of the match.

**Fix.** Relays also report how many viewers are frozen now. The outage needs most viewers, and at least two, to be frozen. The tree has each node once.

**Tests.** `TestAssessCluster`, `TestFrozenCountFollowsTheViewer` and `web/test/pages.test.js`.

**Cost.** Relays of an earlier release report no frozen viewers, so this finding can be absent during an upgrade.

**Not traced.** The tester also saw wrong counts of viewers and ready nodes for moments during faults.
