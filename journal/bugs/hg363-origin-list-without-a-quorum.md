# HG363: An encoder kept asking a coordinator without a quorum for origins

**Found by** an independent model tester.

**Cause.** The list of origins came from the cache without `Tuvalo-Stale`, so the client never tried another coordinator.

**Fix.** The answer has that header.

**Test.** `TestOriginListWithoutAQuorumIsStale`. The tester's script passes.
