# HG8: A crash of a joining coordinator lost the quorum for good

**Found by** an independent model tester, on the operator's procedures, by killing the second coordinator during its join.

**Cause.** It had been added as a voter and had no log. The first coordinator took its two empty peers for two lost disks, and
waited for an operator.

**Fix.** In a cluster of two, each member has every committed entry. If the cluster has that size and neither peer can vote,
the first coordinator becomes the only member again. Joining as a learner would avoid the outage too, but it changes every
rejoin, also between versions.

**Test.** `TestCrashOfTheSecondMemberDuringItsJoinNeedsNoOperator` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None. The recovery needs all three processes to run.
