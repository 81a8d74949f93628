# HG61: A decommission waits while its replacement's disk is full

**Found by** an independent model tester, on the archive. The replacement fell below `--reserve-mib` during the copy. A further node was not used, and
the full one could not be decommissioned either. The command printed no error. Nothing was lost.

**Cause.** A match moves one node at a time, and nothing but a removal replaces a replacement that has not finished.

**Failed attempt.** `planReplicaSet` replaced such a node if it reported a storage error or was being decommissioned. The second replacement got no predecessor,
because the first lacks the votes of the original node. Another independent model tester found two bugs in that on real processes. Both were worse than HG61, so it was reverted.

1. The original node was healthy, but no longer voted or counted in `countTrustedVoters`. If another voter lost its disk during the second copy, the replay ended with a permanent,
   false `data_loss`. If that voter only crashed, no frame was saved in 50 s, although four nodes ran.
2. With 2 MiB free, the first replacement could not store the manifest that `fenceRetiringNodes` needs on every retiring node. The second replacement never voted, so the command
   still hung, and the match stayed on two voters. One crash then stopped saving.

**Fix for finished matches.** The move is cancelled: the predecessor is a voter again, and an ordinary move to another node follows. That needs no write on the full node, and no new state.
`tuvalo decommission` and the status also name the voter that a move waits for, its storage error and the remedy.

**Why live and interrupted matches still wait.** A replacement that runs can find space, fence its predecessor and vote just after the coordinator has read that it had not. A predecessor that returns, or a
second replacement that inherits from it, would then deny frames that it never saw. Excluding that needs a conditional write on the predecessor, which archive nodes do not have. That was not built.
[Stopping and removing the full node](wa136-removed-replacement.md) is now safe.

**Tests.** `TestPredecessorReturnsIfItsReplacementCannotFinish` (now `TestPlanReplicaSet`) fails without the fix, and `decommission_stuck_on_full_replacement.py` passes.
`TestKnownBugHG61FullReplacementStaysInAnUnfinishedMatch` (now `TestPlanReplicaSet`) showed what remained. `TestDecommissionNamesTheVoterWithAStorageError` checks the message.

**Cost.** The full node keeps its partial copy until the match is deleted.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) fixed it. A full replacement is replaced by another ledger, in a live match too. No vote is inherited, so neither bug of the failed attempt can occur.
The case "a full replacement is replaced" of `TestPlanReplicaSet` replaces the expected failure and the tests of the cancellation.
