# SEC1: A relay's key deleted recordings through the cluster's time

**Found by** an independent model tester, on the guards. With a relay's certificate it registered nine relays whose clocks
were 31 days ahead, and retention deleted a match that had just ended.

**Cause.** Retention used the median clock of all live nodes, and one certificate can register any number of nodes.

**Fix.** There are now two medians: that of all nodes, and that of the coordinators and archive nodes. An end is dated by the
later one, and its age is measured up to the earlier one. Using only the second would have been simpler, but three archive
nodes with one wrong time server would then outvote a single coordinator and all relays.

**Test.** `TestWrongClocksMakeNoMatchOlder` (now `TestRetentionByAgeNeedsBothTheWallClockAndTheUptime`) failed before the fix, for clocks that are ahead and for clocks that are behind.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** Retention by age needs three live coordinators or archive nodes. A relay's key can still postpone it.
