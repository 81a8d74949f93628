# WA146: No alert fired for a node that was cut from the coordinators

**Found by** an independent model tester, on the operator's tools. `tuvalo status` listed a relay and an origin as down, while every metric that the alert rules read had its healthy value.

**Cause.** The rules knew a node's failure only by its scrapes and its readiness. Such a node stays ready on purpose, because it still serves its matches.

**Fix.** Each node exports `tuvalo_node_reaches_coordinator`, and TuvaloNodeReachesNoCoordinator fires after two minutes without one.

**Tests.** `TestMetricShowsThatANodeReachesNoCoordinator` runs real processes and failed before the fix. The rule has a unit test for promtool.

**Cost.** While all coordinators are down, the alert fires for every other node.
