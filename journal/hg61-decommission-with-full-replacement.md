# HG61: A decommission never ended when its replacement's disk filled

**Found by** an independent model tester, on the archive. The replacement fell below `--reserve-mib` during the copy. A further node was not used, and
the full one could not be decommissioned either. Nothing was lost.

**Cause.** A match moves one node at a time, and nothing but a removal replaced a replacement that had not finished.

**Fix.** Such a node is replaced if it reports a storage error or is being decommissioned, while the other two can vote. It retires like its own predecessor. The new node
gets no predecessor, so it answers for nothing until it has reconciled with every holder. If no node has room, the command says so.

**Test.** `TestReplacementThatCannotFinishIsReplaced` fails without the fix. The tester's script and its control pass.

**Cost.** During that second copy, a live match is saved on only two nodes, as after a removal.
