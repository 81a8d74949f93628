# BP110: A restart of the coordinators postponed a requested End

**Found by** an independent model tester.

**Cause.** No encoder sends that End, so only the coordinators timed it, and each process starts again.

**Fix.** The origins already read the record from the archive nodes. They now queue the End when it is finished. In the script it arrived 0.8 s after it was due, instead of 19 s.

**Test.** `TestOriginReleasesTheEndOfARequestWithoutCoordinators`. `coordinator_restart_postpones_requested_end.py` passes.
