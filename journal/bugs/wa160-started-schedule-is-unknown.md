# WA160: A schedule that had just started answered 404 at a relay

**Found by** an independent model tester, on the fix of [LD3](ld3-restored-schedule-key.md). While one coordinator's cache lagged, a new replay ticket got
`unknown_match`, which clients do not retry.

**Cause.** A relay recognized a stale schedule by its key being equal to the ticket's, but a broadcast's key now has a suffix.

**Fix.** It accepts the schedule's key too. No other comparison of keys in coordinators, origins, relays or clients was found to have this mistake.

**Test.** `TestStaleScheduleDoesNotDenyItsBroadcast`. It failed without the fix.

**Rerun.** `4-started_schedule_is_another_match.py` failed before the fix, and passes.

**Cost.** None.
