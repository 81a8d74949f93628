# T18: two archive tests closed their writer before the third node had connected

**Found by** repeated runs on two cores. `TestReplacedProcessProvesNoAbsence` timed out in 1 of 160, because node c held nothing.

**Cause.** Two nodes can save every frame before the origin has connected to the third. The test then closed its writer, and it disables the sweep that would have repaired that node.
The expected failure of LD18 began in the same way.

**Fix.** Both tests close the writer only after all three nodes have the frames. Their assertions are unchanged.

**Test.** With the origin's connection to one node delayed by 300 ms, both failed in 3 of 3 runs before the change. After it, 125 tests of that fixture pass with that delay on each node in turn.

**Cost.** None.
