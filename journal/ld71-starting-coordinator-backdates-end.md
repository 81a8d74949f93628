# LD71: A starting coordinator with a slow clock dated an end too early, and retention deleted the match

**Found by** an independent model tester, on the operator's tools.

**Symptom.** One host of three had a clock that was 60 days slow. Its coordinator got a request to end a match within a second of its start. The match
ended before it had begun, and `--retention-age 720h` deleted it within seconds.

**Cause.** `getEndTime` used the clocks that the coordinator had heard so far, which were those of its own host.

**Fix.** It waits until the coordinator has the clock of every node that it knows, or knows which are down. The store dated the interruption of a restored match
under an alias with the local clock, and now uses `getEndTime` too.

**Tests.** `TestStartingCoordinatorDatesNoEndBeforeItHearsTheOtherClocks` and `TestLiveMatchUnderAnAliasIsInterruptedAtTheClustersTime` fail without the fix.
The tester's script lost a match in 8 of 30 restarts before it, and in 0 of 20 with it.

**Cost.** An end or an import at a coordinator that has just started waits about a second, or 3 s while a node is down.
