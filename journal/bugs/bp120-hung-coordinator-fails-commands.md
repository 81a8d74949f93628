# BP120: Commands failed while one of three coordinators hung

**Found by** an independent model tester.

**Cause.** The other two answered `unavailable` during the election. The client then waited for the hung one until its retries had expired.

**Fix.** While an attempt is pending, those servers are asked again every second. Ticket requests are not repeated, because they are what overloads a server. Always allowing a second round was rejected, because it doubles the time until every command fails when all hang.

**Test.** `TestUnavailableServersAreAskedAgainWhileOneHangs`. `revoke_fails_with_one_hung_coordinator.py` passes.
