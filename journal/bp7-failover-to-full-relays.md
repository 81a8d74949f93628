# BP7 (open): a failover to nearly full relays costs frames

**Found by** the scenarios `crowded_failover` and `loaded_failover`, which lose frames in up to half of their runs.

**Cause.** The surviving relays have almost no CPU left for the handshakes of the viewers that resume, and their estimate refuses some that they could serve.

**Attempt.** Admitting every resuming viewer and pausing handshakes later [lost more frames](admission-order.md#against-the-release-and-a-looser-limit), and was not kept.

**Test.** `TestKnownBugBP7NearlyFullRelayRefusesResumingViewersThatItCouldServe` is expected to fail.
