# An unfinished match needs its third node after a restart of the other two

A model found it in a review of the release. After a power loss of all nodes, with one archive node still down, an unfinished match replays its stored
frames and then ends with `unavailable`. It gets no new epoch either. **The bug is open if the encoder does not resume.**

**Cause.** A restarted node proves no absence until it has reconciled with all peers.

**Fix for an encoder that resumes.** An origin's start of an epoch now says which frames it already has. A later frame comes from the encoder as it is now, and so follows
all that the encoder knows to be saved. A restarted node that holds every frame up to such a one has lost no vote, and regains its trust without its peers.
`TestEncoderThatContinuesRestoresTrustWithoutTheThirdNode` (now `TestEncoderThatContinuesClosesALedgerWithoutTheThirdNode`) failed without that. `TestRolledBackNodeRegainsNoTrustFromAStaleOriginOrAcrossAGap` (now `TestRolledBackNodeProvesNoAbsenceWithAStaleOriginOrAcrossAGap`) shows the limits of the rule.
With real processes, the replay was `unavailable` before the fix, and succeeds after it.

**Why the rest is not fixed.** Consider two histories of nodes A, B and C. In the first, everything loses power at once. In the second, B and
the coordinators do, A takes a snapshot at that moment, A and C confirm more frames or an End, and A later starts on the snapshot.
Without C, every running node has the same state in both. Any rule that answers in the first history omits confirmed frames in the second.
The log ends that coordinators store do not help, because they are equal too. A fix needs a third durable witness of each confirmation, or must forbid restoring snapshots.
A grant alone would need only a witness of each End. But an End could then not be confirmed while the coordinators and one archive node are down.

**Way out.** Start the third node, with an empty disk if necessary. `remove-node` [now accepts](bp36-removal-after-restart.md) this case too.

**Test.** `TestKnownBugHG29UnfinishedMatchNeedsItsThirdNodeAfterARestart` (now `TestUnfinishedMatchNeedsItsThirdNodeAfterARestartOfTheOthers`) was expected to fail. `TestRestoredSnapshotDoesNotReportSavedFramesAsAbsent` has the second history.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) keep this limit, because the two histories remain equal. The replay is `unavailable`, and no decision is made, until the third node answers.
An encoder that resumes bounds the old ledger, which is then decided without that node. `TestUnfinishedMatchNeedsItsThirdNodeAfterARestartOfTheOthers` tests this default.

## One restart is enough

An independent model tester showed the same with one node down and one clean restart. A later epoch may then be granted, and the replay ends with `unavailable` before it.

**Fixed if the node was down before the ledger began.** Such a ledger has two voters, so each has every saved frame. One of them now proves an absence, once a successor is known and
another node has answered. The model shows that the last ledger cannot use this rule (`one-voter-of-last-ledger`). `TestOneOfTwoVotersProvesAFencedLedger` failed without the fix, and the tester's script now gets all 240 frames.

**Fixed for a clean stop.** A process adds its ID to the index after its last checkpoint. A disk that names it has all its votes, even if that disk is a snapshot, so the two histories differ.
The next process answers for such a voter under the same conditions (`stopped-voter-of-last-ledger` shows that they are needed). The first idea was a final log end at the coordinators, which a stop during their outage would lack.
`TestCleanRestartNeedsNoThirdNode` failed without the fix, and `TestSnapshotFromBeforeACleanStopProvesNoAbsence` has the other history. The tester's script now gets all 240 frames. The cost is one write of the index at each stop.

**Open after a crash or a power loss,** and after the stop of an earlier release. Continuing the replay past the unproven tail was rejected: a client that resumes after the error would start behind that tail, and report success.
