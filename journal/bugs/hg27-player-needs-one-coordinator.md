# HG27: One paused coordinator stopped a loaded player

**Found by** an independent model tester, on the browser clients. The player could not change its match.

**Cause.** Each worker fetched its modules from that coordinator.

**Fix.** Earlier work put the worker's source into the bundle.

**Test.** `TestBrowserFirstVisit` limits the requests of a visit, which leaves none for a worker.

**Rerun.** Both variants pass, and the player changes its match during the fault.

**Cost.** None known.
