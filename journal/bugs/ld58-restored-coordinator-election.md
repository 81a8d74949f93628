# LD58: A restored coordinator outvoted the newest log although all three ran

**Found by** CI, where `TestRestoredDiskWaitsForTheThirdCoordinator` failed now and then. A write is on coordinators A and B while C lags. A returns on an
older disk, and waits with C for B, as [LD13](ld13-restored-coordinator-votes.md) requires. When B started, the write was sometimes lost.

**Cause.** The member with the oldest log stayed out of the election for 10 s, but counted them from the first peer's answer. After a wait for B, all three
therefore started at once, and A and C could elect a leader without B. The same could happen after 10 s without a leader, and at once if C had the oldest log and was already running.

**Fix.** The timeout counts from the last peer's first answer. Beside the newest log, a disk that is not restored votes in preference to one that is. A restored
disk that stays out never joins that election if its vote could lose entries.

**Tests.** `TestRestoredDiskNeverVotesInAPairWithoutTheNewestLog` tries every combination of three logs, and failed before the fix.
`TestPeerTimerCountsFromTheLastPeersFirstAnswer` covers the timer. With the wait for B lengthened to 11 s, the original test failed 23 of 48 runs before the fix, by that loss or a panic of raft, and none of 96 after it.

**Cost.** A coordinator on a restored disk keeps waiting while the other two answer it but cannot reach each other.
