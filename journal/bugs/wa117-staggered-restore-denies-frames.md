# WA117: Restored nodes that started late denied saved frames

**Found by** an independent model tester, on the core. A match was interrupted during the first snapshot of a backup, and live during the others. After a restore in which
the first node started 6 s before its peers, the replay succeeded without 92 of 293 saved frames.

**Cause.** [The fix of LD23](ld23-restore-denies-saved-frames.md) covered only matches that the coordinators did not list yet. Here they had imported
the interruption from the first node, and its time equaled that in the others' manifests.

**Fix.** A listed match that can still continue follows the same rule: the manifest's word holds only while no node has a later frame.

**Test.** `TestRestoredNodesDenyNoFrameOfAMatchThatIsListedAsInterrupted` (now `TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue`). Both cases failed without the fix.

The rule also applies to a predecessor that answers for its replacement. The tester noticed that omission by reading, and
`TestRestoredPredecessorProvesNoAbsenceAfterItsTrustedEnd` (now `TestLegacyBackupsProveTheEndOnlyOfAMatchThatHasNotContinued`) failed with it.

**Rerun.** `staggered_restore_denies_saved_frames.py` failed before the fix, and now gets `data_loss`.

**Cost.** A node with a rebuilt index loses its vote in an interrupted match that continues [without it](wa161-rebuilt-indexes-false-loss.md) before it has reconciled the match.
