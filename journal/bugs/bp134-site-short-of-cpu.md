# BP134: A site that lacks CPU time freezes its viewers

**Open. Found by** a run of the whole peak, by an independent model tester.

**Symptom.** Five of 168 edge machines fell to 3% of idle time. They had 46% of the missed frames, and freezes of up to 56 s. Some frames left a relay's kernel at an age of 2.1 to 2.2 s.
The load generator's viewers shared those machines, which real viewers do not.

**One cause.** A relay that has lost CPU time asks viewers to move from a utilization of 0.8, in `askNewestViewers`. But `ReserveStandby` accepts them up to 1,
and `HasCPUHeadroom` reports their standbys as healthy up to 1.1, also while that relay is asking its own viewers to leave. Two such relays therefore exchange viewers.
Each move costs handshakes, and frees nothing.

**Test.** `TestKnownBugBP134RelaysThatBothLackCPUTimeExchangeViewers` runs two real controllers on a model of their host, which withholds 45%.
Its moves take no time, so their number is an upper bound: 24,903 in 30 s among 2,000 viewers.

**Not traced.** The test shows neither the freezes nor the late frames, and the peak's logs do not say how much these moves contributed.
A limit of 0.8 for standbys [reduced the loss in one run, but did not end it](../decisions/stalling-site.md#still-open).

**Untried fix.** A viewer moves only to a relay that has measured room and is ahead of its own, and otherwise stays or goes straight to another site.
A relay that is asking viewers to move takes only those whose relay has failed.
