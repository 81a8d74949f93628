# The remaining cases of ledgers

Status: current. Package: `internal/archive`.

Model-written, by a model that wrote neither [ledgers](ledgers.md) nor [their review](ledger-review.md). That review left two late fixes unchecked, and five cases that it had found by reading.
Every case below was real: its test failed before its fix.

## The two late fixes

| Fix | Counterexample | Correction | Test |
|---|---|---|---|
| A relay asks again if one answer brings a decision | It did not if any node had failed. But the decision can drop that node from the holders, and the decided frames then counted as lost | It asks again whenever every current holder has answered | `TestAnswersFromBeforeADecisionShowNoLossOfItsFrames` |
| | The late answer brings the end without its decision. The result had ended, and lacked saved frames | It also asks again if an answer predates the closing ledger | `TestAnswersFromBeforeAnEndShowNoGapBeforeIt` |
| Frames that two voters held at the fence are final | A node that hears of the decision from an origin forgets its late copies, but a relay without that decision still counted it | Such a node does not count | `TestEndedMatchIsFinalBetweenItsFenceAndItsDecision` |
| | Only repair's frames were late. An origin's frame whose sync a fence in memory has overtaken is late too | The store notes every new frame | `TestFrameThatAClosingLedgerOvertakesIsALateCopy` |

The [model](ledgers.md#the-model) now has the second rule. With a wipe or a rollback it has no violation in 152,915 states, or in 831,456 with fences in memory. The mutation
`count-after-decision` is the rule as it was, and fails in nine steps. Both fixes concern unreleased code, so the changelog has no line for them.

## A final decision that etcd has lost

One node stores a final decision, etcd loses it with the End, and the other two save a later epoch. When the first returned, the replay was `complete` without that epoch.
Two promises conflict here, because both the End and the frames were confirmed.

| Option | Result |
|---|---|
| The later epoch wins | It undoes the End in the common case, in which every node has the decision and that epoch saves nothing. The final floor would also have to be revocable on nodes and origins |
| A quorum stores the end before the decision | It does already. But an end on one node must lose to a later epoch and an end on two must win, so each grant would need a round of consensus among archive nodes. Grants then stop during their outages |
| `data_loss` whenever a later epoch was granted | It is false in the common case, and withholds frames that exist |
| **The match stays ended, and keeps the later frames** | Chosen |

The merge adds those frames to the decision as `Lost`, which already means that they count wherever they are found, so repair copies them and replays have them. The decision also keeps the
number of that epoch. A replay then needs two nodes that know the final floor, because one of any two has each saved frame. A frame that only one node had received is kept too:
a second copy may have been on a lost disk. The test is `TestFinalDecisionThatEtcdHasLostHidesNoFrameOfALaterEpoch`.

## The other cases

| Case | Result | Fix | Test |
|---|---|---|---|
| etcd loses a decision, and the import first hears a node that knows only from an origin that it exists | The imported record closed the ledgers on every node, so the match was `unavailable` for good | Records merge like an origin's report if they lack their decision: a ledger that another has as open stays open | `TestDecisionIsMadeAgainAfterAnImportFromANodeThatMissedItsFence` |
| A match of `6194cdb` with 50,000 epochs | Its decision had 3,421,125 bytes, and the test took 10.6 s, because each epoch read the seals of all others | Over 5,000 epochs are packed, here into 575,765 bytes, and the test takes 0.9 s | `TestDecisionOnTheMostEpochsOfAnEarlierReleaseFitsInEtcd` |
| After a failover, a frame that the encoder sends again closed the earlier ledger | The replay was `complete` without nine frames that two voters had held | Activate has `sent_through`, and only a later frame closes a ledger. Capture times could tell too, but durability must not depend on clocks | `TestFrameThatAnEncoderSendsAgainClosesNoLedger` |
| A frame that only one node had received becomes corrupt | `data_loss` | An answer names the frames that its own node could not read. Two voters that never held one prove that it was not saved | `TestCorruptFrameThatTwoVotersNeverHeldIsNoLoss` |
| The import gives a running match an alias | Such a match is never live, so it got a closing ledger, and its encoder saved nothing more | It keeps a voting ledger until the abandon timeout, and gets a new one if its encoder returns | `TestEncoderOfAMatchWithAnAliasSavesUntilItLeaves` |
| An epoch is granted twice, and a node of the winning grant fails | The tie could go to the other grant, which made the match `unavailable`. The audit also counted the losing node as a copy | The decision names the grant, and the audit counts only its copies | `TestFramesOfTwoGrantsOfAnEpochAreNotMixed`, `TestFramesOfAnotherGrantAreNoCopy` |
| WA162 for an old match: a new encoder starts before the first decision, and two indexes are rebuilt | `data_loss` | The record keeps the time of the old interruption until that decision, and a manifest is compared without the epochs that began with ledgers | `TestLegacyMatchThatResumesBeforeItsFirstDecisionLosesNothing` |

## Tests that raced the driver

Repeating `internal/archive` on a busy machine made four tests fail once each. Temporary delays of 30 to 300 ms, fixed and random, in the driver's steps, the sending of records, repair and the tests' own faults
showed six more. Each expected one of two correct answers, and none was a fault of the product.

| Race | Correction |
|---|---|
| A fault came before or after a pending decision | The test waits for the decision. `TestRestoredSnapshotDoesNotReportSavedFramesAsAbsent` runs both orders |
| A node had not stored the first record yet, or the origin had not learned a ledger | The test waits for that state |
| The driver still sent records from before a simulated restore of etcd | A restore restarts the driver, as it does a real coordinator |
| The origin learned of a fence from the coordinator instead of the nodes | That origin is isolated |
| Random nonces ordered the ledgers of two grants | The test sets them |

## What was not built

- **A copy of the winning grant on the losing node.** Both grants have the same frame IDs, so it would overwrite the only copy of frames that were confirmed too. Replacing that node restores the third copy.
- **WA162 for an old match that was live at the upgrade.** Its rebuilt indexes equal a backup from its last interruption, and only the rebuilt data could have told them apart.
  The same holds if its old encoder continues the epoch, and the node that has seen the first new frame restarts before the decision.
- **WA204 for a backup of an earlier release.** It has the same bytes whether an operator has cleared `starts_at`, or a rebuild has lost it.
- **A bound on LD10's tail from the origins.** It is sound only if every process that the epoch was ever given answers, and has first stopped confirming frames in that ledger. An encoder that still runs
  bounds the tail with its next frame. So the bound matters only once the encoder has left, and an origin then closes its writer. It would need a table of last frames that outlasts the replacement of two disks, a
  field in the probe, and a step in the driver that waits for origins. The gain is one case: a `data_loss` becomes a success if a surviving disk has every frame that was sent.
