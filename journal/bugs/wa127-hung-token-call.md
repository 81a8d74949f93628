# WA127: One hung call of the token source stopped a Go publisher's renewals

**Found by** an independent model tester, on the clients. After its token had expired, the publisher could not reconnect to a restarted origin, and its later frames stayed unsaved.

**Cause.** The renewal and the lookup of origins each called the token source on their only goroutine, without a timeout.

**Fix.** A renewal or a lookup starts another call every 10 s, takes the first answer, and ends after 85 s. Viewers do the same. The browser had a timeout already.
Two further testers broke two earlier versions: a fixed timeout never let a source of 11 s finish, and a doubling one left a viewer without a token for 80 s after an outage.

**Test.** `TestPublisherLimitsItsOwnCallsOfTheTokenSource` failed before the fix, for both calls. `TestRenewalOutlastsASlowOrHungTokenSource` covers both later cases, and fails without the further calls.

**Rerun.** All three testers' scripts pass on real processes.

**Cost.** A token source that always takes over 85 s renews nothing. A slow one gets up to nine calls at once from each session.
