# LD71: A starting coordinator with a slow clock dated an end too early, and retention deleted the match

**Found by** an independent model tester, on the operator's tools.

**Symptom.** One host of three had a clock that was 60 days slow. Its coordinator got a request to end a match within a second of its start. The match
ended before it had begun, and `--retention-age 720h` deleted it within seconds.

**Cause.** `getEndTime` used the clocks that the coordinator had heard so far, which were those of its own host.

**Fix.** It waits until the coordinator has heard every running node. An import reads the time only for a record that needs it, because grants wait for the first import. The store dated the interruption of a restored match
under an alias with the local clock, and now uses `getEndTime` too.

A first version stopped waiting once it had heard the nodes that etcd lists, which omits the relays. Another independent model tester lost a match in 11 of 72 restarts that way,
and found that grants waited 4 s while a node was down. With the final version, no match was lost in 48 restarts, and grants take 1 s again.

**Tests.** `TestComparisonWithoutAChangeDoesNotReadTheTime` (since deleted) covers the import. `TestStartingCoordinatorDatesNoEndBeforeItHearsTheOtherClocks` (since deleted) and `TestLiveMatchUnderAnAliasIsInterruptedAtTheClustersTime` (now `TestLiveMatchUnderAnAliasIsInterruptedWithAnEndMark`) fail without the fix.
The first tester's script lost a match in 8 of 40 restarts before it, and in 0 of 20 with it.

**Cost.** An end, or the import of a missing record, waits until its coordinator has run for about 4 s, or until `--expected-nodes` are ready.

**Outcome.** The [uptime counter](ld53-wrong-host-clock.md) has replaced this fix and its unit tests. Retention no longer reads the clocks of other nodes.
