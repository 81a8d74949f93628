# WA276: The cluster page reported an outage that was over

**Found by** an independent model tester. It said "Viewers get no video" for 8 s after the relays had resumed, and listed a relay twice in the tree of a match with casters.

**Cause.** The verdict used only a mean of 10 s. A relay reports the casters' stream as a second load of the match.

**Fix.** Relays also report how many viewers are frozen now. The outage needs most viewers, and at least two, to be frozen. The tree has each node once.

**Tests.** `TestAssessCluster`, `TestFrozenCountFollowsTheViewer` and `web/test/pages.test.js`.

**Cost.** Relays of an earlier release report no frozen viewers, so this finding can be absent during an upgrade.

**Open.** The tester also saw wrong counts for moments during faults. `CountUnprotectedViewers` and `assessFailover` add a paused relay's last heartbeat to that of the relay that took its viewers, which `TestKnownBugWA276ViewersWhoHaveFailedOverCountTwiceAsWithoutAStandby` shows. From reading only: the page counts no `slow` or `stale` node as ready, and `Store.CheckProgress` takes a pause during a commit for a hung disk.
