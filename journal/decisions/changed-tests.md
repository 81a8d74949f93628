# Are the tests of 1.0.0 as strict as those of 0.5.0?

Status: current. Package: `internal/testing`.

Model-written, by a model that wrote none of the changes. It compared each changed file of the scenarios, the fixtures, the checker and the simulation with `6194cdb`,
and each of the 129 test functions that no longer exist with its successor. It read them, and ran only what the first section says. [An earlier audit](ledger-test-audit.md) has the mutations for ledgers.

## What was weaker, and is restored

**The expected failures of BP3, BP29, BP30 and BP78** had moved to harsher schedules. The former schedules still lose frames, and no test ran those of the first three, so their
fixes could have been undone unnoticed. BP29's test also ignored long freezes. `TestFormerTriggersOfKnownBugsRarelyCostFrames` runs each with 100 seeds, allows no other violation, and bounds the seeds that lose frames.

| Former schedule | `6194cdb` | `840b0266` | Limit |
|---|---|---|---|
| BP3: two relays pause 4 to 6 s after a join at 200 to 300 ms | 100 | 2 | 7 |
| BP29: a site hangs, without packet loss | 17 | 3 | 8 |
| BP30: 2% loss at 300 ms, without a fault | 24 | 5 | 11 |
| BP78: a relay pauses in the first second at 350 to 400 ms | 12 | 1 | 5 |

The limits leave room because any change of timing draws other losses. An expected failure with these schedules would have had no upper bound.
BP79's five seeds had been deleted, and are now `TestFailoverCostsAJoinerOnANarrowLinkNoFrame`. BP3's test with real processes, which accepted a loss as well as none, stays deleted.

**The yielder's test** bounded the p90 of the yields in place of their sum, after one failure in CI. The cause was in the test: its `read` and `write` released their P, so
the other goroutine could yield while the kernel had preempted that thread. With raw system calls it bounds the sum again. With 12 processes on 7 busy cores,
the original failed 624 of 43,265 runs, and the new one none of 48,466. With `runtime.Gosched` in place of the yield it fails, with 5 million yields.

**The simulation's check of the saved frames' order** called `Cursor.Precedes`, which is under test. It compares the timestamps itself again.

## The changed files

| Files | Verdict |
|---|---|
| `checker`: `exemption.go`, `exemption_test.go`, `knownbug_t9_test.go` | Stricter: a keyframe that was saved in time ends an exemption, and T9's trigger is an ordinary case |
| `recorder.go`, `summary.go`, `timeline.go`, `quorum.go`, `encoderlog.go`, `loss.go` | Equal for video alone, and applied to each new track. Lost audio and events are figures and no violations, and the replay may lack an event's repeat |
| `violation.go`, `digest.go` | Stricter: the violation `early`, and three times as many fingerprints |
| `fault.go` | Equal. The new `steal_cpu` is no outage |
| `histogram.go`, `judge.go`, `result.go`, `verdict.go` | Equal, with further figures |
| `simulation`: `control_test.go`, and `knownbug_*_test.go` for BP3, BP29, BP30, BP78 and BP79 | Were weaker; see above |
| `viewer_test.go`, `world_test.go`, `network_test.go`, `stream_test.go` | Stricter, with audio and presentation offsets. Two of three viewers now join in one connection, so each seed has other timing |
| `encoder_test.go`, `faults_test.go`, `relay_faults_test.go`, `scale_model_test.go`, `scale_test.go` | Stricter: further cases, and the earlier ones keep their limits |
| `exemption_test.go`, `knownbug_test.go`, `nodes_test.go`, `scale_feed_test.go`, `site_loss_test.go` | Equal: signatures and a link |
| `scenarios/README.md`, `scenarios.go` | Equal. No scenario file has changed |
| `e2e/testdata`: `join-probe.js`, `released/create.sh` | Equal, and stricter: a step's name, and a fixture with lost frames and a replacement. The earlier fixtures remain |

These changed after `840b0266`:

| Files | Verdict |
|---|---|
| `audit/check`: `archive.go`, `check.go`, `check_test.go`, `delivery.go` | Stricter. The earlier checks hold for each track, and each new exemption needs a delay, a deletion or a revocation |
| `simulation`: `distant_viewers_test.go`, `faults_test.go`, `knownbug_test.go`, `knownbug_bp78_test.go` | Stricter: further cases and seeds. The joiner at 400 ms may still lose no frame |
| `TestFindEndedMatchesNeedsOneNodeAndFencesNothing` | The same assertions and three requests, with [smaller answers](../bugs/t20-race-pass-needs-every-core.md) |
| The expected failure of HG124, and `TestNewConnectionThatIsMeasuredAsSlowAnnouncesNoDeadline` | `TestViewerOfAFailedCoordinatorLearnsOfASecondRelayFromItsFirst` and `TestOnlyAPredictableFrameOmitsItsDeadline` have their cases |
| The bench's viewers | They name their site, as [the manual](../../docs/sites.md) requires. That makes scenarios with sites easier than before |

## The 56 expected failures that are gone

The earlier audit's table of bugs names the successors of most, and holds. These differ from it, or are not in it:

| ID | Successor | Verdict |
|---|---|---|
| BP3, BP30, BP78, BP79 | See above | Restored |
| BP5 | `TestKeyframesStopAdmissionBeforeAPolicerIsFull` | The same trigger. A new expected failure has smooth traffic |
| BP7 | `TestNearlyFullNodeTakesTheResumingViewersThatItCanServe` | The same trigger |
| BP8 | `TestNewViewersAreNotTakenForThoseOfASilentRelay` | The same trigger, for ten minutes. A new expected failure lasts longer |
| T9 | `TestSlowUplinkExemption` | The same trigger |
| HG29 | `TestUnfinishedMatchNeedsItsThirdNodeAfterARestartOfTheOthers` | The bug is open, and an ordinary test requires its symptom |
| LD13 | `TestChangesOfSchedulesSurviveARollbackOfEtcd` | Narrower: one coordinator and schedules, where it had three and a live match |
| WA202 | `TestLossOfAllDisksReplacesTheListingOfARelay` | It waits for the package's timeout instead of 3 s |

## The 73 other tests that are gone

These expect another behavior, because the product has changed on purpose:

| Test of 0.5.0 | Successor | Difference |
|---|---|---|
| `TestFirstGrantWaitsUntilItsArchiveNodesHaveListedTheirMatches` | `TestFirstLedgerWaitsUntilItsArchiveNodesHaveListedTheirMatches` | The ledger waits, and the grant succeeds |
| `TestRebuiltIndexesKeepTheirTrustInAMatchThatTheySawResume` | `TestRebuiltIndexesLoseNothingOfAMatchThatTheySawResume` | Epoch 2 has no lost tail, because its voters answer |
| `TestRestoredScheduleHasANewKeyAndYieldsToItsRecording` | `TestRestoredScheduleKeepsItsKeyAndYieldsToItsRecording` | The key stays |
| `TestRestoredRecordCausesEventsOnlyOnceItHasAnEncoder` | `TestRestoredRecordCausesOnlyAMarkedInterruptionUntilItHasAnEncoder` | It expects the event that WA32 lacked |
| `TestPredecessorReturnsIfItsReplacementCannotFinish` | `TestPlanReplicaSet` | Another node takes over, and the predecessor keeps its copy |
| `TestBFramesAreRefusedBeforePublishing` | `TestUnsupportedInputIsRefusedBeforePublishing` | B-frames are supported, so it uses intra refresh |
| `TestDocumentedOBSCommands` | `TestOutputOfOBSAndOfTheDocumentedVP8Command` | OBS publishes to an ingest node, so one command remains |
| `TestGapIsFinalOnceLaterFramesExceedTheResendBytes` | `TestReturningNodeFillsNoListedGapOfALiveEpoch` | Only a decision makes a gap final |
| `TestOnlyFramesThatANodeHasMissedVoidItsTrustedEnd`, `TestRestoredPredecessorProvesNoAbsenceAfterItsTrustedEnd` | `TestLegacyBackupsProveTheEndOnlyOfAMatchThatHasNotContinued` | Trusted ends remain only for the data of 0.5.0. Its cases have no replacement of a node |
| `TestRetentionByAgeIgnoresAMinorityOfClocks`, `TestWrongClocksMakeNoMatchOlder`, `TestEndInTheFutureIsCorrectedOnlyByTrustworthyClocks` | `TestRetentionByAgeNeedsBothTheWallClockAndTheUptime` | The uptime has replaced the vote among clocks. Only unit tests give a coordinator a wrong clock |
| `TestNodesThatACoordinatorHasNotHeardGiveWrongClocksNoMajority`, `TestNodesThatAreDownGiveWrongClocksNoMajority`, `TestStartingCoordinatorDatesNoEndBeforeItHearsTheOtherClocks`, `TestComparisonWithoutAChangeDoesNotReadTheTime` | None | Its subject is deleted: the vote among clocks |
| `TestRestorePrintsOnlyTheCountsThatItReceived`, `TestCoordinatorWithoutForwardPrefixIsAskedAtItsPublicURL`, `TestPublicURLMayHaveAPublicCertificate`, `TestURLTokenOfAnEarlierReleaseKeepsItsMP4Layout` | None | Its subject is deleted: clusters of mixed releases |

These have a successor that is as strict or stricter:

| Test of 0.5.0 | Successor |
|---|---|
| `TestGapSealConfirmsOnlyARepetitionOfTheLastFramesAndTheEnd` | `TestFinalDecisionConfirmsOnlyARepetitionOfTheLastFramesAndTheEnd` |
| `TestEncoderThatContinuesRestoresTrustWithoutTheThirdNode` | `TestEncoderThatContinuesClosesALedgerWithoutTheThirdNode` |
| `TestLossThatIsRecordedDuringAConnectionIsBounded` | `TestLossDuringAConnectionIsBoundedByTheNextFrame` |
| `TestRestoredSnapshotCastsNoVoteOnASealedEpoch` | `TestRestoredSnapshotCastsNoVoteOnAFencedEpoch` |
| `TestRolledBackNodeRegainsNoTrustFromAStaleOriginOrAcrossAGap` | `TestRolledBackNodeProvesNoAbsenceWithAStaleOriginOrAcrossAGap` |
| `TestSealAfterALossHidesNoFrameOfAReturnedDisk` | `TestDecisionAfterALossHidesNoFrameOfAReturnedDisk` |
| `TestCoordinatorSealsAnEpochThatWasClosedWithoutAnArchiveQuorum` | `TestCoordinatorDecidesAnEpochThatWasClosedWithoutAnArchiveQuorum` |
| `TestIndexWaitsForTheNodeWithTheLastFrameOfASeal` | `TestIndexWaitsForTheNodeWithTheLastDecidedFrame` |
| `TestSealOfAllNodesExcludesAFrameThatOneCrashCouldRemove` | `TestFinishedListingHasNoFrameThatOneCrashCouldRemove` |
| `TestRetiringNodeVotesUntilItsReplacementHasInheritedItsFrames` | `TestReaderWithAnOutdatedRecordFollowsAReplacement` |
| `TestPredecessorThatFillsAVacancyStillAnswersForItsReplacement` | `TestPredecessorFillsTheVacancyOfARemovedNode` |
| `TestPredecessorVotesInTheNewSetUntilItsReplacementDoes` | `TestSavingContinuesThroughAReplacementWhileAnotherNodeIsDown` |
| `TestRestartedPredecessorKeepsVotingWhileAnotherDiskHangs` | `TestSavingContinuesThroughARestartAndAReplacementWhileAnotherDiskHangs` |
| `TestMovieOfAnInterruptedMatchOmitsFramesThatASealCanExclude` | `TestMovieOfAnInterruptedMatchHasOnlyDecidedFrames` |
| `TestFindEndedMatchesNeedsOneNodeAndSealsNothing` | `TestFindEndedMatchesNeedsOneNodeAndFencesNothing` |
| `TestSealReportsAnEndedEpoch` | `TestFenceReportsAnEndedEpoch` |
| `TestSealedEpochIsFencedAndItsUnacknowledgedFramesAreOmitted` | `TestFencedEpochSavesNothingAndItsUndecidedFramesAreOmitted` |
| `TestEmptyDiskCatchesUpBeforeItVotesOrProvesAbsence` | `TestEmptyDiskNeitherFencesALedgerNorProvesAbsence` |
| `TestReplacementVotesInALiveEpochOnlyOnceReconciled` | `TestReplacementInheritsNoPendingVote` |
| `TestNewDiskStoresItsClaimOnARetiringNode` | `TestRetiringNodeCompletesNoQuorumWithAReplacedProcess` |
| `TestNewDiskStoresItsClaimOnAFullNode` | `TestNewDiskVotesAlthoughAPeerCanStoreNoFence` |
| `TestFullNodeKeepsItsBallastDuringItsOwnRepair` | `TestFullNodeFencesInMemoryAndKeepsItsBallast` |
| `TestEndTimeIsStoredWithoutASweep` | `TestNodeWhoseSyncIsSlowAtTheEndStoresTheFinalRecordWithoutASweep` |
| `TestNodesTellAnOriginTheirLaterReplicaSet` | `TestNodesTellAnOriginTheirLaterLedger` |
| `TestPredecessorAndReplacementAreOneVoter` | `TestReplacementAndItsPredecessorAreNoQuorum` |
| `TestPredecessorCountsAsAvailableInPlaceOfItsReplacement`, `TestSavingIsNotSlowWhileAPredecessorCompletesTheQuorum` | `TestPredecessorVotesUntilTheNextLedgerHasAQuorum` |
| `TestReplacementCatchesUpBeforeItFencesItsPredecessor` | `TestReplacementVotesBeforeItHasCopiedAnything` |
| `TestReturnedDiskDoesNotAnswerForAReplacement` | `TestReturnedDiskProvesNoAbsence` |
| `TestRestoredNodesDenyNoFrameOfAMatchThatIsListedAsInterrupted` | `TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue` |
| `TestManifestDoesNotHideThatTheDiskLackedARecoveredMatch` | `TestCopiedManifestDoesNotHideThatTheDiskLackedAMatch` |
| `TestRebuiltIndexDistrustsAGapUnderAManifestWithoutAFrameCount`, `TestRebuiltIndexDistrustsAnEndedMatchThatLacksASegment` | `TestRebuiltIndexLacksTheLegacyVotesOfAMatchThatMayLackASegment` |
| `TestRebuiltIndexDistrustsUnlistedMatchesThatHadNotEnded` | `TestRebuiltIndexHasTheLegacyVotesOnlyOfMatchesThatHadEnded` |
| `TestRebuiltIndexTrustsAGapUnderAnEarlierManifestIfNoSegmentIsAbsent` | `TestRebuiltIndexHasTheLegacyVotesOfAGapIfNoSegmentIsAbsent` |
| `TestTrustFollowsTheDiskAndTheProcess` | `TestEachStartHasItsOwnProcessAndKeepsOnlyAnIntactDisk` |
| `TestDiskIsDistrustedOnceAfterItsNodeHasUsedAnother` | `TestDiskGetsOneNewIDAfterItsNodeHasUsedAnother` |
| `TestSealRefusesVotesButNotRepair` | `TestSealOrLaterEpochRefusesVotesButNotRepair` |
| `TestRestoredReplicaSetCountsAsRecovered` | `TestRestoredRecordOfAnEarlierReleaseGetsTheLegacyLedger` |
| `TestRestoredVersionThatANodeHoldsWithOtherNodesLosesNoHolder` | `TestRestoredRecordLearnsOfAReplacementAfterItsBackup` |
| `TestSlowNodeIsReplacedOnlyIfItsReplacementCanReconcile` | `TestSlowNodeIsReplacedOnlyIfItsLedgerCanBeDecided` |
| `TestReplacementThatIsBeingDecommissionedContinuesItsCopy`, `TestPredecessorThatFillsAVacancyRemainsAPredecessor` | `TestPlanReplicaSet` |
| `TestLiveMatchUnderAnAliasIsInterruptedAtTheClustersTime` | `TestLiveMatchUnderAnAliasIsInterruptedWithAnEndMark` |
| `TestNodeOfAnOldReleaseIsRefusedAndStopsGrants` | `TestInternalListenerRefusesOtherVersions` |
| `TestNodeStartsOnlyIfItsCoordinatorKnowsMatchKeys` | `TestRoleStartsOnlyWithACoordinatorOfItsVersion` |
| `TestFollowerOfAnyLogReachesItsSnapshot` | `TestNoFaultLeavesAFollowerWithAWrongSnapshot` |
| `TestLaterBurstsOfAFileAreNotStretched` | `TestBurstsOfAFileAreNotStretched` |
| `TestLiveInputDelaysASpikeByOneFrameAndAPauseNotAtAll` | `TestLiveInputDelaysNeitherASpikeNorAPause` |
| `TestLedgerBoundsTheFramesAfterAMissingOne` | `TestSequencerBoundsTheFramesAfterAMissingOne` |
| `TestLedgerSavesExactlyTheDecodableFramesInOrder` | `TestSequencerSavesExactlyTheDecodableFramesInOrder` |
| `TestLedgerWithoutItsSavedFramesContinuesAtAKeyframe` | `TestSequencerWithoutItsSavedFramesContinuesAtAKeyframe` |
