# HG60 (open): A coordinator that crashed during its rejoin cannot vote

**Found by** an independent model tester, which saw no quorum for 25 s. A model reproduced it with real processes. A restarting coordinator was killed
0 or 20 ms after it had got its new identity, and a second one was killed too. The first then restarted, but there was no quorum until the second returned, which
restored it within 1.4 s. With the first kill after 100 or 300 ms, or with both restarting, the quorum was back within 4 s. Nothing was lost.

**Cause.** [The rejoin](../decisions/coordinator-rejoin.md) replaces the member's identity in etcd before its disk has a log for the new one. In between, only the other two can vote.

**Why it has no fix.** The disk cannot change atomically with etcd. After a crash between the two, it has the same bytes as a disk that was restored to that
moment, after its new identity had acknowledged writes that the running peer lacks. Voting would lose those writes. A note of the new identity on disk would only shorten the window.

**Test.** `TestKnownBugHG60CoordinatorThatCrashedInItsRejoinCannotVote` is expected to fail.
