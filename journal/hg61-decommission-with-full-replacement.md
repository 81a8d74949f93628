# HG61 (open): A decommission waits while its replacement's disk is full

**Found by** an independent model tester, on the archive. The replacement fell below `--reserve-mib` during the copy. A further node was not used, and
the full one could not be decommissioned either. The command printed no error. Nothing was lost.

**Cause.** A match moves one node at a time, and nothing but a removal replaces a replacement that has not finished.

**Failed attempt.** `planReplicaSet` replaced such a node if it reported a storage error or was being decommissioned. The second replacement got no predecessor,
because the first lacks the votes of the original node. Another independent model tester found two bugs in that on real processes. Both were worse than HG61, so it was reverted.

1. The original node was healthy, but no longer voted or counted in `countTrustedVoters`. If another voter lost its disk during the second copy, the replay ended with a permanent,
   false `data_loss`. If that voter only crashed, no frame was saved in 50 s, although four nodes ran.
2. With 2 MiB free, the first replacement could not store the manifest that `fenceRetiringNodes` needs on every retiring node. The second replacement never voted, so the command
   still hung, and the match stayed on two voters. One crash then stopped saving.

**Not yet tried.** That tester suggests passing the unfinished node's own predecessor on to the second replacement, if that predecessor has not been fenced. This changes who may vote,
and it must also work when the unfinished node cannot store a manifest.

**What changed.** `tuvalo decommission` and the status name the voter that the move waits for, its storage error and the remedy. On real processes, the command finished within 16 s, with every saved frame,
after each of these: freeing space, restarting the node on a larger disk with or without its data, and stopping and removing it. A removal gives the next replacement no predecessor either, so the message does not suggest it.

**Tests.** `TestKnownBugHG61ReplacementThatCannotFinishIsNotReplaced` shows the bug. `TestDecommissionNamesTheVoterWithAStorageError` checks the message, and that the predecessor stays.
After the revert, the first find's script passes with a lost disk and with a crash. In the second find's script the command waits, but saving continues after the crash.
The publisher's last `save_error` in that run said that only one node was available, although its frames were saved.
