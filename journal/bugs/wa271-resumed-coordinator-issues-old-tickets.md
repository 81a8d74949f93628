# WA271: A resumed coordinator issued unmarked tickets for ended matches

**Found by** an independent model tester.

**Cause.** Any linearizable read marked the cache as current, although its watch had not delivered the changes of the pause.

**Fix.** Once a confirmation has expired, the next one also waits until the watch has reached the read's revision. A progress request covers the revisions of other keys. Waiting at every check was rejected: an etcd proxy without progress notifications would make every answer stale.

**Test.** `TestCacheIsNotCurrentAfterAPauseUntilItsWatchHasCaughtUp`. `resumed_coordinator_issues_old_tickets.py` passes, but showed the race in only 3 of 4 runs before.
