# HG53: After an outage, a distant publisher never applied a new color space

**Found by** an independent model tester, on the input fixes. With TLS and a round trip of 360 ms, the epoch had not
changed 105 s after the outage. The fix of HG45 caused it.

**Cause.** The backoff exceeded the connection's idle timeout, so every attempt needed handshakes that exceeded its one
second.

**Fix.** During the backoff, the publisher keeps the connection open with a request that no frame waits for.

**Test.** `TestEpochGateOpensForADistantCoordinatorAfterALongBackoff` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** One request per 10 s while a change is pending.
