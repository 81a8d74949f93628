# HG24: The Go client's replay did not leave a failing relay

**Found by** an independent model tester, on the clients and connectors. It stopped after 16 of 600 frames beside a healthy relay.

**Cause.** Every Error message was final, and so was any failure before a new frame.

**Fix.** After a temporary error or a truncation the next relay is asked, until as many bodies have failed without progress as the ticket
has URLs. `GetIndex` and `Get` also move on.

**Test.** `TestReplayResultAfterFailover`, with `TestIndexComesFromARelayThatReachesTheArchive`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** A replay that no relay can serve asks each of them before it fails.
