# HG4: restarted roots were locked out of the origins

**Found.** By an independent model tester, on the live path. After both roots of a match on 26 relays had restarted, 10 relays got
no frames, permanently.

**Cause.** An origin feeds 16 relays. The roots' children took all 16 feeds, and kept them until the roots were healthy. Two feeds
were reserved for the roots only in a cluster with several sites.

**Fix.** Every relay that has a parent subscribes with a limit of 14. A relay that got its feed while it was a root could cause
the same deadlock, so it subscribes again under that limit if it still needs the origins 5 s after it ceased to be one.

**Test.** `TestRestartedRootsOfAWideTreeGetTheirFeeds` failed in 3 of 4 seeds. The simulation had no limit on feeds before.
`TestFormerRootWithAStarvedParentSubscribesAgainUnderItsFeedLimit` failed too.

**Rerun.** In `live/restarted_roots_locked_out_of_origins.py` and its control, all 26 relays delivered, and each origin fed two.

**Cost.** While both roots are down, 14 relays instead of 16 can fall back to the origins.
