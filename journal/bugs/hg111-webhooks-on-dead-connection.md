# HG111: Webhooks stayed on a dead HTTP/2 connection

**Found by** an independent model tester, on the clients. After a firewall had dropped the open connection, no event arrived within 152 s, although the receiver accepted new ones. `3c65ee8` has it too.

**Cause.** The timeout of an attempt closes only its HTTP/2 stream, and net/http checks no connection by default.

**Fix.** The sender pings a connection after 5 s of silence, and closes it after 10 s without an answer.

**Test.** `TestSenderLeavesAnHTTP2ConnectionThatWasDropped` failed before the fix. The tester's script passes on real processes.

**Cost.** An idle HTTP/2 connection carries a ping every 5 s until it is closed after 90 s.
