# WA127: One hung call of the token source stopped a Go publisher's renewals

**Found by** an independent model tester, on the clients. After its token had expired, the publisher could not reconnect to a restarted origin, and its later frames stayed unsaved.

**Cause.** The renewal and the lookup of origins each called the token source on their only goroutine, without a timeout.

**Fix.** A renewal and a lookup have the viewer's timeout of 10 s. A second tester showed that a source that takes 11 s then never renewed, so each expiry doubles the timeout, also for viewers. The browser had a timeout already.

**Test.** `TestPublisherLimitsItsOwnCallsOfTheTokenSource` failed before the fix, for both calls. `TestRenewalTimeoutGrowsUntilASlowTokenSourceFits` fails without the doubling.

**Rerun.** Both testers' scripts pass on real processes.

**Cost.** A token source that always takes over 80 s renews nothing.
