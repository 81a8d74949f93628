# Damage to the last commit left no loss record

A model found it in a review of the release. Such damage looked like a torn write, so its frames read as never saved.

**Cause.** Only the next commit showed that the previous one had been synced.

**Fix.** An earlier change had fixed it. A node writes a marker right after each sync, and compares its log with the end that it last reported to the coordinators.

**Test.** `TestDamageToTheLastCommitOfEveryCopyIsALoss`.

**Rerun.** There is no script.

**Cost.** The marker is not synced.

## After a power loss

**Fix.** An append that has not reached the disk is beyond the end of the file, or reads as zeros up to the end of a sector. A start now takes
any other corrupt record for damage, also without the marker.

**Test.** `TestOnlyDamageThatNoTornWriteExplainsIsALossInTheLastCommit`. Its flipped bit failed without the fix.

**Cost.** If a file system exposes stale blocks after a power loss, as ext4 can with `data=writeback`, two such nodes report a false `data_loss`.

**What remains, and why no fix is possible.** In one execution the power fails before a commit reaches any disk. In another the commit is synced and
confirmed, the power fails before the next heartbeat, and every copy is zeroed or truncated. All disks then have the same bytes, but only the second is a
loss. A second sync for the marker would not help against damage that covers the marker, which is in the same block.

**Outcome.** A decision that only restarted nodes have proven is marked `recovered`, which a replay reports and `tuvalo replay` prints as a warning. An encoder that
returns with a higher `saved_through` turns the gap into `data_loss`. `TestErasedLastCommitIsARecoveredReplayUntilTheEncoderShowsTheLoss` checks both.

An origin that outlives the fault can tell the two executions apart, which [the review](../decisions/ledger-review.md) found. It now names its last saved frames in a loss record.
