# HG106: One paused relay failed requests to the relays' shared name

**Found by** an independent model tester, on the clients. A name resolved to two relays, of which the first was paused. `tuvalo watch` and `tuvalo replay` failed after 5 s every time.

**Cause.** The client chose among URLs, and `net.Dialer` tries a name's next address only if TCP fails. The kernel of a paused process still accepts connections.

**Fix.** After a TLS handshake has timed out, the request goes to another address of the name, and to at most three in all.

**Test.** `TestSendToAnyLeavesAPausedAddressOfAName` failed before the fix.

**Rerun.** The three commands of the tester's script succeed, each 5 s later than without the fault.

**Limits.** A request on a connection that was open before the pause still fails once, after 15 s. A script in a browser cannot choose an address, and browsers were not tried.
