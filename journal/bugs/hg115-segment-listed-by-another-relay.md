# HG115: A relay refused a segment that another relay had just listed

**Found by** an independent model tester, who saw one such 503 with no fault in effect. A model then reproduced it with two relays and real archive nodes in one process.

**Cause.** A relay that lacked a segment asked the archive nodes again only if its snapshot was older than 100 ms. Another relay could list the segment within that time.

**Fix.** Before it refuses a segment, the relay waits until the request is 100 ms old, and looks in a snapshot that it took after the request arrived.
It serves only what that snapshot lists, so the frames of a replay do not change.

**Test.** `TestRelayServesASegmentThatAnotherRelayHasJustListed` failed in 3 of 3 runs without the fix.

**Cost.** The refusal of a segment that does not exist takes 100 ms. A relay still takes at most ten such snapshots of a match per second.
