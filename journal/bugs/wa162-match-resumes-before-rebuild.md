# WA162: A match that resumes before two indexes are rebuilt gets a false `data_loss`

**Found by** an independent model tester, on the fix of [WA117](wa117-staggered-restore-denies-frames.md). All archive nodes rebuilt their indexes while an encoder
resumed an interrupted match. The replay had every saved frame, but ended with `data_loss`.

**Cause.** The record is live by then, and the segments equal a backup from the interruption, after which frames may have been saved. Two nodes that have listed the match
but miss its first later frames are in the same position. Trusting the manifests would deny saved frames after a restore, which is worse.
The reported log ends cannot tell the two apart, because a node that is cut from the coordinators keeps voting, and a backup then covers its last report.

**Failed attempt.** A node that stopped in order wrote `shutdown.json`, with the end of its log and the last frame of each recently interrupted match. The next process removed the file
before its first vote. A rebuilt index kept its vote in those matches if the coordinators had a report of that disk and no later one. That removed the false error.

An independent model tester then copied two stopped nodes' directories without `index/`, and restored them after the match had saved more frames. The file was copied too, and a stale report confirmed it.
The report was stale because the nodes had been cut from the coordinator (`unreported.py`), or because the coordinator's directory was restored too (`copy_restore.py directory_etcd`).
Both replays succeeded without 60 saved frames, where they had ended with `data_loss` before. The change was reverted. Binding the file to its inode would detect a copy of the files, but not a block-level snapshot.

**Test.** `TestKnownBugWA162MatchThatResumesBeforeTwoIndexesAreRebuiltReportsALoss` (now `TestMatchThatResumesBeforeTwoIndexesAreRebuiltLosesNothing`) was expected to fail.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) fixed it. The interruption has decided the old ledger, and the new one names the rebuilt disks.
`TestMatchThatResumesBeforeTwoIndexesAreRebuiltLosesNothing` replaces the expected failure.
[A later fix](../decisions/ledger-remainders.md) covers an interrupted match of an earlier release, and the fault model has the rest.
