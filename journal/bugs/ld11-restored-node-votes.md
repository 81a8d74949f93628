# A restored node voted on a sealed epoch

An independent model tester found it, on the archive. A node restarted on a snapshot from before a seal. It confirmed 120 further frames together with a node that had missed the seal, and the replay omitted them.

**Cause.** A restarted node voted at once, although its disk could lack a seal.

**Fix.** A node casts no vote until the coordinators have listed its matches. It first seals the epochs below each record's, and stores the replica set of each match that it has left.

**Test.** `TestRestoredSnapshotCastsNoVoteOnASealedEpoch` (now `TestRestoredSnapshotCastsNoVoteOnAFencedEpoch`), with and without coordinators.

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** A node that restarts while the coordinators have no quorum saves nothing until they have one. Two such nodes stop the saving of their matches.
