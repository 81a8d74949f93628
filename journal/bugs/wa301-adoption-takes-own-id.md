# WA301: an adoption could give an ID of this cluster to another cluster's match

**Found by** an independent model tester, from the code.

**Cause.** Among owned directories, the later start got the ID.

**Fix.** The directory to which this cluster uploads comes first, as it does before the adoption.

**Test.** `TestAdoptedMatchTakesNoIDOfThisCluster`.
