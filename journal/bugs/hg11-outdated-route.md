# HG11: A viewer failed over with an outdated route

**Found by** an independent model tester, on the live path. After a match had started on other origins, a failover without coordinators gave
no frame.

**Cause.** The next relay used the route of the viewer's first ticket until a lookup corrected it.

**Fix.** A relay takes the newer of the subscriber's route and the one in its snapshot. That covers every client, and needs no protocol
change.

**Test.** `TestRelayServesAnOutdatedRouteWithoutCoordinators`. It failed without the fix.

**Rerun.** Both variants and their controls pass, with freezes of 0.09 to 0.21 s.

**Cost.** None known. Coordinators of `3c65ee8` publish no snapshot, so it applies once they are upgraded.
