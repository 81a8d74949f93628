# HG106: One paused relay failed requests to the relays' shared name

**Found by** an independent model tester, on the clients. A name resolved to two relays, of which the first was paused. `tuvalo watch` and `tuvalo replay` failed after 5 s every time.

**Cause.** The client chose among URLs, and `net.Dialer` tries a name's next address only if TCP fails. The kernel of a paused process still accepts connections.

**Fix.** After a TLS handshake has timed out, the request goes to another address of the name, and to at most three in all. A second tester showed that the
first version also sent a redirect to another host to that address. The address now applies to its own name only, and the test follows such a redirect.

**Test.** `TestSendToAnyLeavesAPausedAddressOfAName` failed before the fix.

**Rerun.** The three commands of the tester's script succeed, each 5 s later than without the fault.

**What remains.** A request of the Go client on a connection that was open before the pause still fails once, after 15 s.
`TestKnownBugHG106RequestOnAnOpenConnectionToAHungServerFails` is expected to fail. No retry was added, because the client cannot tell a hung relay from one that
waits for a coordinator, and would then double both the load and the time until the error.
In Chromium the tester's player stayed `unreachable` for the whole 60 s of its run, because each retry dials the paused address again. After SIGKILL it plays at once.
A script can neither resolve a name nor choose among its addresses, and a first join knows no other name.
`TestKnownBugHG106BrowserKeepsDialingAPausedAddressOfAName` shows it as an expected failure.
