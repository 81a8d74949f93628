# HG69: a viewer waits for a match that ended without coordinators (open)

**Found by** an independent model tester, as a lead. Another model reproduced it on real processes.

**Symptom.** The only coordinator was killed, and the encoder then ended its match. Viewers that joined at a relay every 3 s all got the end.
After 15 s without a viewer, 10 of 10 got a ticket, and then neither video nor an end within 5 s.

**Cause.** The relay's last snapshot lists the match as live. The origin and the relay probably forget the end after their `lingerPeriod`. No fix was attempted.

**Test.** `TestKnownBugHG69ViewerWaitsForAMatchThatEndedWithoutCoordinators` is expected to fail.
