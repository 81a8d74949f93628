# WA127: One hung call of the token source stopped a Go publisher's renewals

**Found by** an independent model tester, on the clients. After its token had expired, the publisher could not reconnect to a restarted origin, and its later frames stayed unsaved.

**Cause.** The renewal and the lookup of origins each called the token source on their only goroutine, without a timeout.

**Fix.** A renewal has the viewer's timeout of 10 s, and a lookup has 20 s. The browser had a timeout already.

**Test.** `TestPublisherLimitsItsOwnCallsOfTheTokenSource` failed before the fix, for both calls.

**Rerun.** The tester's script passes on real processes.

**Cost.** A token source that always takes over 10 s renews nothing.
