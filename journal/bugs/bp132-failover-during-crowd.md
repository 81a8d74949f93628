# BP132 (open): a failure during a crowd's join costs admitted viewers frames

**Found by** an independent model tester. With an RSA-2048 certificate, 4,500 viewers joined three relays of one core within 2 s, and one relay hung. Admitted viewers froze for up to 3 s.

**Cause.** A crowd's standbys are postponed, so a failover needs a handshake, which waits behind those of new viewers.

**No attempt yet.** A resuming viewer could offer an ALPN name with priority, as encoders do. But a browser cannot choose its ALPN names, and the kernel's listen backlog precedes the ClientHello.
With an ECDSA certificate, the tester's crowd lost nothing.

**Test.** `TestKnownBugBP132ViewerOfACrowdHasNoStandbyWhileHandshakesAreTooSlowForAFailover` is expected to fail. It shows the missing standby, not the lost frames.
