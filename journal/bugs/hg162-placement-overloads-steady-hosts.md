# HG162: Placement sent all matches to the few steady hosts

**Found by** a run of the whole peak, by an independent model tester.

**Symptom.** With default settings the peak collapsed in its first 15 s. 9 of 30 origins and 19 of 40 archive nodes were idle, the others saturated, half of the frames were not saved in time, and fast viewers missed 41% of theirs. On one machine, `many_stalling_hosts` shows it.

**Cause.** `chooseNode` compared "is slow" before any load. A node that lost a fifth of its CPU time got no match, and the others got any number. The handover from stalling origins and archive nodes had no bound either, except for the target's own overload.

**Fix.** Slowness is a weight, in `cluster.ComputeWeights`: 100 less the withheld percentage, and half of that after slow saving.

- The selector divides its counts by the weight, and passes over a node that has 1.25 times its weighted share. Shares are taken among the nodes that compete for the choice, because sites of unequal size have unequal shares.
- Only outliers get nothing: the slowest tenth of the nodes, or one, and only with at most 80% of the median weight. That keeps the gain of avoiding a few bad hosts.
- The selector counts a match on the origin that receives it, which after a move is not the first of its record.
- A standby origin takes a match from a stalling one only below its weighted share. Coordinators send that limit with each heartbeat's reply.
- Only an outlier among the archive nodes hands over matches for its stalls.

**Rejected.** Keeping "steady first" and adding only the bound was worked out on paper. In the scenario it puts 30 of 180 replicas on each steady archive node, whose link carries 36, and a fifth of the nodes could still get nothing.

**The same mistake elsewhere.** Running the end-to-end tests with every node forced to stall showed two more. An encoder whose standby was unreachable got no third origin if all candidates stalled. And the status counted no capacity on a stalling relay, so it said that two idle relays would not survive a failure.
Stalling relays still come last in tickets. Unlike an origin's link, a relay's CPU is measured, and it refuses what it cannot carry. Matches whose saving lags still all move at once, which is HG163.

**Measured.** `many_stalling_hosts`, on five cores of a busy machine, once per seed. Before, seeds 11 and 12 failed with a p99 save latency of 14.5 s and 8.2 s. The first was invalid, and its fast viewers missed 93,156 frames. With the fix, seeds 11 to 15 pass, with no missed frame and a p99 of 144 to 233 ms.

**Cost.** With many stalling hosts, some matches are on one although a steady host has room.

**Tests.** `TestNoNodeExceedsItsWeightedShareWhicheverHostsStall`, `TestOnlyTheSlowestTenthGetsNoMatch`, `TestStallingNodesOfASiteShareItsReplicas`, `TestSteadyOriginTakesOnlyItsWeightedShareFromStallingOnes`, `TestUnreachableOriginIsReplacedAlthoughEveryHostStalls` and `TestStallingRelayHasSpareCapacity`. `TestMatchesLeaveOneOfTwoStallingVotersOneAtATime` expected two of six nodes to hand over at once, and now expects one. Test clusters run with the default detection again; four tests accept `slow` where they expected `ready`.
