# A review of ledgers, and of the bugs that have no fix

Status: findings. Package: `internal/archive`.

Model-written, by a model that wrote none of [the change](ledgers.md). It read the protocol's code for histories that break a guarantee, and began with what the
model of states omits: migration, resumption, closing ledgers and liveness. It also tried to refute the 16 verdicts "impossible" and "ambiguous".

## Finds

Each test failed before its fix.

| History | Result | Fix | Test |
|---|---|---|---|
| One node alone holds unsaved frames that fill a gap. A relay asks it after the End and before the decision, which is then made without it | A complete playlist lost a segment | A reader's result is final only if each frame is decided or on two unfenced voters. A frame stream of an ended match waits up to 2 s for the decision | `TestEndCompletesNoListingWithAFrameThatTheDecisionCanOmit` |
| All disks return without their last commit, and the origin keeps running | The replay was `complete` without confirmed frames. Only a new writer checked `saved_through` | A writer names its last saved frames in a loss record once two of their voters have changed | `TestOriginThatOutlivesARollbackRevealsItsLostFrames` |
| An interrupted match continues while one node is down. A second returns on a snapshot, and the third and the coordinators are unreachable | The two outdated nodes proved the closing ledger, and the replay was `complete` without the later frames | That proof needs all nodes, or a coordinator's record | `TestOutdatedNodesDoNotProveThatAnInterruptedMatchHasNotContinued` |
| Two nodes confirm an End that no coordinator hears of. One loses its disk, the ledger is decided, and the other becomes unreachable | A takeover found no End. The decision had waited for copies of frames only | It also waits until two nodes of the last ledger hold the End | `TestDecisionOnALedgerKeepsItsEndOnAQuorum` |
| etcd returns to before an End, and grants an epoch on the origins' proof while the archive is down | The merge preferred the later epoch. The ended match stayed live, with a final decision that let it save nothing | A final decision precedes the epoch in the merge | `TestEpochOfARestoredCoordinatorDoesNotUndoADecidedEnd` |
| An origin tells the nodes that a ledger is decided, and etcd loses that decision before a node has stored it | Everybody waited for that decision for good, so the match was never decided or replayed | A ledger that a record has as open stays open until a record has its decision, so it is decided again | `TestDecisionThatOnlyAnOriginHasHeardOfIsMadeAgain` |
| `6194cdb` grants a match, and is stopped before a node stores a record of it | After the upgrade no disk counted as original, so every replay of that match ended with `data_loss`. Real processes showed it too | If no node has an old record, the disks that the old grant names count | `TestLegacyMatchWithoutRecordsHasNoLossOnItsFirstDisks` |
| An encoder restarts thousands of times | The limit allowed 50,000 epochs, whose decision has up to 5.2 MB. That exceeds both a write to etcd and a record of an archive node, so the match could not be decided again. The test checks the size only | An epoch counts for ten gaps, so the publisher is refused after 5,000 | `TestDecisionWithMostEpochsFitsInEtcd` |

Rejected: repeating the whole check of `saved_through` at each change of ledgers. It reads frames on every node for each live match, and can ask for a keyframe after an ordinary restart.
The loss record costs one small write, and only if two voters change between two saved frames.

Two tests changed with the first fix. One had completed a listing with frames on one node, and now copies them first. In the other, an End on two restarted nodes is no longer final before the decision.

The first fix at first made an ended match `unavailable` between its fence and its decision, which `TestReplaysNeedNoCoordinatorOnceTheyHaveAURL` hit by pausing the coordinator then.
Frames that two voters held at the fence now count too. A node reports whether it has copied a frame since (`TestEndedMatchIsFinalBetweenItsFenceAndItsDecision`). [The second review](ledger-remainders.md) corrected this rule, and added it to the model of states.

The third fix costs availability. An interrupted match is `unavailable` while one of its nodes and all coordinators are down.

## What remains

This review named five further cases from reading. [A second one](ledger-remainders.md) showed each with a test, and fixed it. What is left of them:

- A recording that has ended gains the frames of an epoch that coordinators granted after they had lost that End. Both were confirmed, so the frames are kept.
- A corrupt frame that was never saved still counts as lost unless its node answers, together with two voters that never held it.
- A publisher that omits `sent_through` keeps the case of the frame that is sent again. This project's clients send it.
- The node with the losing grant of an epoch that was granted twice gets no copy of that epoch, so the match stays under-replicated until that node is replaced.

## The verdicts

Each has a test of its safe default, both histories in its journal file, and a row in the [fault model](../../docs/guarantees.md#fault-model). The attempts other than WA7's are arguments, not runs.

| ID | Attempt | Verdict |
|---|---|---|
| WA7 | The origin knows what it has confirmed | Refuted while that origin runs, and fixed above. It holds if the origin and the encoder stop too. The row had also omitted restores that overwrite files |
| LD10 | The origins know the last frame that they sent | It holds once one of them has restarted. While all run, they could bound the tail, which is [not built](ledger-remainders.md#what-was-not-built). The error is on the safe side |
| WA124 | The frames on both sides of the gap are in adjacent segments | It holds. Repair writes frames in any order, so any absent segment can have them |
| WA26 | Require three tombstones | It holds. One crash would stop all deletions. The row lacked the case of a restored record |
| LD13 | Ask the archive nodes before serving | It holds for what only etcd stores. The rest already returns from them |
| WA32 | Remember the delivered events | It holds. That memory is in the etcd that was lost |
| WA46 | Ask the origins | It holds. The partition can include them |
| WA33 | Let the deletion wait for the receiver | It holds. A receiver that is down would stop deletions, and a proxy can still deliver a copy |
| LD2 | Require a revision for every change | Possible, but it breaks each simple script, and no other request destroys a saved frame. The row lacked the cancellation of a `keep` |
| LD19 | Compare the archive's match keys with etcd | It holds. Both kinds of empty coordinator know none |
| WA51 | Infer the layout from the offset | It holds. A download can stop at any byte. The row applied to every upgrade, and the rule only to `3c65ee8` |
| WA101 | See its file | It holds. The bytes are sent before the next frame exists |
| WA80, WA98 | Count the sound between the repeats | It holds. This review took the information to exist, but [muxers remove it](../bugs/wa80-stopped-clock-at-low-frame-rate.md#sound-as-a-reference) |
| WA188 | Parse the slice data to its last macroblock | The information exists, but needs an entropy decoder. The row now says so |
| WA95 | Set VP8's `color_space` bit | It holds. Its other value is reserved |
