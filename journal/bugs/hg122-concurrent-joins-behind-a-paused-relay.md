# HG122: Concurrent joins failed behind a paused relay of the shared name

**Found by** an independent model tester, on the fix of [HG106](hg106-paused-relay-in-shared-name.md). The first of a name's two addresses was paused, and 68 of 100 concurrent calls of `Watch` failed after 15 s.

**Cause.** A client opens 16 connections at once. Each request had to time out at the paused address itself, and its retry then waited behind all others.

**Fix.** A server list remembers for 30 s at which addresses a TLS handshake has timed out. It connects to those only if no other address of the name accepts the connection.

**Test.** `TestLaterRequestsDialAPausedAddressOfANameLast` fails without that memory.

**Rerun.** In the tester's script all 100 calls succeed after 5 s.

**Cost.** During those 30 s a new connection may resolve its name twice. It waits up to 5 s longer if the other addresses drop its packets.

**A regression of the first version.** Another independent model tester paused two relays and resumed one, and later requests failed although that one was healthy.
An address that had been skipped counted as dialed, so no later attempt selected it. The test now covers that, and failed before the correction.
