# An audit of the tests that ledgers have changed

Status: findings. Package: `internal/archive`.

Model-written, by a model that wrote none of the change. [Ledgers](ledgers.md), 40 fixes of wrong answers, sound and B-frames changed many tests at once,
and no test may become weaker. The audit read the diff from `6194cdb` of every existing test, fixture, scenario and checker.
119 Go test functions no longer exist under their names, and 48 of them were expected failures. One JavaScript test has moved, and no scenario was deleted.

## One regression

The restore schedules had been ported to data with ledgers only. The data of `6194cdb` has a proof of its own, the legacy ledger, and three of its rules had been deleted with their tests:
a manifest counted only if it had the record's end time, if no node had later frames, and if repair had not copied it to the disk. Backups from different times
therefore replayed as `complete` without their later saved frames, where `6194cdb` reported `data_loss`.

An answer now says when only its manifest vouches for it, and the proof then checks the record and the other answers. Repair marks a match before it copies the first old record of it.
`TestLegacyBackupsProveTheEndOnlyOfAMatchThatHasNotContinued` has six schedules, and four of them fail without the fix.
The cost is that WA162 remains for an old match without its first decision: if it resumes while two indexes are rebuilt, its replay can end with `data_loss`.
[A later fix](ledger-remainders.md) covers the matches that were interrupted at the upgrade.

## What was restored

| Lost in the port | Now in |
|---|---|
| Fresh frames after an empty disk, while the other holder is down. The port had moved them before the disk | `TestEmptyDiskSavesFreshFramesOnlyIfAPeerHasEveryEarlierOne` |
| A whole replacement while a third node is down, with its replay | `TestSavingContinuesThroughAReplacementWhileAnotherNodeIsDown` |
| An encoder that returns during a crash and a replacement. The port waited for the decision first | `TestSavedFramesSurviveAnyCrashDuringAReplacement` |
| A slow sync at the End | `TestNodeWhoseSyncIsSlowAtTheEndStoresTheFinalRecordWithoutASweep` |
| Saving is not slow while a predecessor votes | `TestPredecessorVotesUntilTheNextLedgerHasAQuorum` |
| A replacement that the coordinators do not hear | `TestNewDiskVotesAlthoughAPeerCanStoreNoFence` |
| An index while no node has any record. The port waited for the records | `TestMatchWithoutRecordsHasNoCompleteIndex` |
| Six states of a cancelled or repeated move | `TestPlanReplicaSet` |
| A copied manifest on a disk that lacked the match | `TestCopiedManifestDoesNotHideThatTheDiskLackedAMatch` |
| No warning for an intact MP4, FLV or Matroska input. The helper hid the new warning for every format | `TestContainersKeepPicturesAndTimestamps` |
| A deletion that succeeds with credentials | The endpoint table in `e2e/security_test.go` |
| The triggers of WA7, WA57, WA199 and WA200 | The next table |

## The bugs and their tests

"Fails" means that the test failed when one rule of the fix was disabled. The other rows were only read. "Default" marks a test of the safe default of an impossible or ambiguous bug.

| ID | Test | Trigger of the expected failure | Without the rule |
|---|---|---|---|
| LD2 | `TestDestructiveRequestWithoutARevisionIsRefused` | The same request, which is refused at any time | Fails |
| LD8 | `TestOneNodeReplaysNoUnconfirmedVersionOfAFrame` | Same, after the decision | Fails |
| LD10 | `TestReturnedDiskWithEveryFrameLeavesTheEndUnproven` | Same; default | Fails |
| LD13 | `TestChangesOfSchedulesSurviveARollbackOfEtcd` | A rollback of one coordinator of one, not of three; default | |
| LD18 | `TestCloneOfAVoterProvesNoAbsence` | Same | Fails |
| LD19 | `TestEmptyCoordinatorRefusesRunningNodesUntilARestore` | Same; default | Fails |
| LD28 | `TestSecondInterruptionDuringAnArchiveOutageKeepsTheOrderOfRetention`, `TestRepeatedInterruptionKeepsTheTimeOfTheDecidedOne` | Same | Only the second fails |
| LD53 | `TestRetentionByAgeNeedsBothTheWallClockAndTheUptime` | The wrong time that the vote of clocks gave | Fails |
| WA7 | `TestZeroedLastCommitOfEveryCopyIsALossOrARecoveredReplay` | Restored; default | Fails |
| WA26 | `TestRebuiltRecordIsUnavailableUntilTwoHoldersHaveAnswered` | Same; default | Fails |
| WA32 | `TestRestoredRecordCausesOnlyAMarkedInterruptionUntilItHasAnEncoder` | Same; default | Fails |
| WA33 | `TestEventInTransitHasALowerVersionThanTheDeletion` | The deletion follows the event's arrival; default | |
| WA39, WA201 | `TestReturningNodeFillsNoDecidedGap` | Same, and the gap is not listed before its decision | Fails |
| WA40 | `TestMatchThatStartsInAnArchiveOutageGetsOnlyHeardVoters` | Same | Fails |
| WA46 | `TestTicketFromAStaleSnapshotIsMarked`, `viewer_stale_ticket.txt` | The same snapshot; default | Fails |
| WA51 | `TestUnvalidatedRangeOfAMatchWithTwoLayoutsGetsTheWholeFile` | The same match; default | Fails |
| WA57 | `TestURLTokenReachesEarlierFramesOfALiveEpochAfterACrashThatFollowsItsLimit` | Restored | Fails |
| WA66 | `TestOriginSendsTheEndOnlyAfterItsFramesHaveAQuorum`, `TestLossOfTheOnlyEndAfterAnotherRestartIsNoDataLoss` | The first shows that it cannot occur | Fails |
| WA80 | `TestStoppedClockKeepsTheDurationOfAFileWithALowFrameRate` | Same; default | |
| WA93 | `TestRunOfLateTimestampsKeepsTheDuration` | Same, and longer runs | |
| WA95 | `TestOutputSaysWhatItsFormatCannotHold` | Same; default | |
| WA96 | `TestBurstsOfAFileAreNotStretched` | Same, with half the tolerance | |
| WA98 | `TestStoppedClockKeepsTheDurationOfAnInputWithBursts` | Same; default | |
| WA99 | `TestReturningNodeFillsNoListedGapOfALiveEpoch` | Same, with a decision in place of 7,200 frames | Fails |
| WA101 | `TestDownloadThatEndedInAPauseResumesWithEveryFrameAndWithoutAHoleIfValidated` | Same; default | |
| WA121 | `TestDelayedDecisionWithdrawsNoFrame` | Both schedules | The second schedule fails |
| WA124 | `TestLossErrorSaysWhetherTheFramesWereSaved`, `TestRebuiltIndexLacksTheLegacyVotesOfAMatchThatMayLackASegment` | The same absent segment, without compaction; default | |
| WA125, BP83 | `TestLongPauseIsADiscontinuityOnlyBeforeAKeyframe`, `TestPlaylistOnlyGrowsAndKeepsItsTargetDurationWithAnyTiming` | Same, and longer pauses | |
| WA159 | `TestStoppedClockKeepsTheDurationOfASlowLiveInputThatArrivesInBatches` | Same | |
| WA162 | `TestMatchThatResumesBeforeTwoIndexesAreRebuiltLosesNothing` | Same | Passes: the fix is the decision at the interruption, and the rule that was disabled is not part of it |
| WA163 | `viewer_waiting_end.txt`, `TestViewerWithoutAFrameFollowsItsIDFromAnEarlierMatch` | The end that the relay sends, without the rollback | The script fails |
| WA178 | `TestLateTombstoneOfABroadcastDeletesItsRestoredSchedule` | Same | |
| WA188 | `TestLastFrameWhoseEndIsUnprovenIsSkippedOrReported` | Same; default | |
| WA199 | `TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue` | Copied files give `data_loss`. The old block snapshots are restored; default | Fails |
| WA200 | `TestReplacementAndItsPredecessorAreNoQuorum` | Restored as `voter=a` | Fails |
| WA202 | `TestLossOfAllDisksReplacesTheListingOfARelay` | Same | Fails |
| WA203 | `TestConcatenatedPlainMP4HasTheFramesOfEachFile` | Same | |
| WA204 | `TestBackupOfARebuiltRecordStillLacksItsScheduledStart` | Same | Fails |
| HG35 | `TestReplacementVotesBeforeItHasCopiedAnything` | Same | |
| HG50, BP46 | `TestRemovalAppliesOnlyToItsDisk`, `TestImportedRemovalIsRevokedByAHeartbeatFromAnotherDisk` | Same, for removals that name a disk | Fails |
| HG61 | `TestPlanReplicaSet` | Same | Fails |
| HG71 | `TestNewDiskVotesAlthoughAPeerCanStoreNoFence` | Same, and a hung disk | Fails |

## What remains weaker

| Test | Change | Reason |
|---|---|---|
| `TestLaterEpochIsNotListedWhileAnAbsentNodeCanExtendAnEarlierOne` | Between a fence and its decision, a new relay may list nothing. It listed through frame 20 | No frame of a fenced ledger is certain before the decision |
| `TestSegmentsAreListedOnceNothingCanChangeThem`, and the listing tests that now wait for a decision | A playlist passes a gap or an interruption only after a decision. The rule of 7,200 frames or 64 MiB and its test are gone | That rule was WA99 |
| `TestEachNewDiskVotesInPlaceOfTheLast` | It waits for the decision before it stops the second node. Without that, its first burst is not saved | With one original disk, only a fresh frame can close a ledger. The first restored test has that schedule |
| `TestRebuiltIndexesLoseNothingOfAMatchThatTheySawResume` | Epoch 2 has no lost tail. The replay still ends with `data_loss` | The voters of that epoch answer |
| `TestPlanReplicaSet` | A move starts while a third node is down | Two voters decide the ledger |
| `TestFirstLedgerWaitsUntilItsArchiveNodesHaveListedTheirMatches` | The grant succeeds | The ledger waits in its place |
| `TestOneBurstAfterAStillPictureIsNotStretched` | A file must only warn. The limit applies to a live input | A file has the timestamps of WA80 |
| `TestTimestampFaultsKeepTheDurationAtAnyFrameRate` | A pause of a live input also passes in its arrival times | Otherwise it is a forward jump, which has its own test |
| `TestContainersKeepPicturesAndTimestamps` | MPEG-TS may warn of an unproven end, and one MP4 of a repeated timestamp | Both warnings are true |
| `TestRemovedArchiveIsReplacedInEveryMatch`, `TestRemovalCountsNoCopyOnARemovedNode` | The refusal is `unavailable` | Their nodes never answer. `TestUnansweredCopyIsUnknown` has both refusals |
| The six tests of the vote among clocks, and the wrong clocks of `TestOperatorSequences` and the retention tests | The first are deleted, and the others offset a reading that nothing uses | Only a coordinator's clock counts now. Unit tests give it offsets, but no test runs a cluster with a wrong one |
| `TestURLTokenReachesEarlierFramesOfALiveEpochAfterACrashThatFollowsItsLimit`, `TestURLTokenReachesNoFrameCapturedAfterItsLimit` | They wait for the decision | Restarted nodes list no segment before it |
| `TestEndOnOneNodeCompletesNoListingOfALiveMatch` | The second End follows its frames | An origin sends an End only after they have a quorum |
| HG50, BP46 | The old triggers had removals without a disk, which the first fix missed | [Fixed since](../bugs/bp46-etcd-snapshot-forgets-removals.md) |

The other deleted tests were renamed or ported as strictly, or belonged to trust levels, seals or mixed releases. The checker of the bench, the simulation and the audit keep every
check; with sound they apply it to each track. `TestReleasedDataOpensWhole` is stricter.

## An epoch that is granted twice

One deleted table case was run as a schedule. etcd and two nodes return to backups from before epoch 2, the epoch is granted again while the third node
is down, and that node returns with more frames of the first grant. The replay had frames of both encoders in one epoch, with a timestamp that decreased, as on `6194cdb`.

Both grants have saved frames under the same IDs, so one must lose. Readers and decisions now keep the grant of the most answers, and report the other's further frames as lost.
Repair copies nothing between grants, so the node with the losing one keeps it and gets no copy of that epoch. The test is `TestFramesOfTwoGrantsOfAnEpochAreNotMixed`.
