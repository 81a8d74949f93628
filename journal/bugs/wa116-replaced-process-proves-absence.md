# WA116: A replaced archive process proved the absence of frames

**Found by** an independent model tester, on the core. An archive node got a second process with an empty disk. A relay without coordinators still reached the first
process and one peer, and its replay succeeded without 182 of 610 saved frames.

**Cause.** Only origins applied the [claims](ld18-duplicate-archive-id.md) of new disks.

**Fix.** An answer proves nothing, and does not count among the answers of all nodes, if another answer has a later claim to its node's votes by another disk.

A first version compared only the versions of the claims. A replacement's answer from just before its own claim then lost its trust, which gave a false `data_loss`
in an existing test. So answers name their disk, and a superseded answer makes a replay `unavailable`.

**Test.** `TestReplacedProcessProvesNoAbsence`. It failed without the fix.

**Rerun.** `stale_relay_trusts_replaced_process.py` failed before the fix, and now gets `unavailable`.

**Cost.** Answers gain `disk`, which `3c65ee8` ignores.
