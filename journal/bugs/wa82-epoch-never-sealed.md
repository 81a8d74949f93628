# WA82: An epoch that was closed during an archive outage was never sealed

**Found by** an independent model tester, on the core, in two forms. A match that was ended during the outage did not replay from one copy, and gave a false
`data_loss` after two disks were replaced. In a live match, a returning node inserted frames into the listed playlist.

**Cause.** Only the grant or the End stored an epoch's length and gaps, and nothing repeated that after a failure. A relay listed the next epoch regardless.

**Fix.** The audit seals every closed epoch that lacks these records, and live matches are checked each second until they have them. A relay lists nothing after such an
epoch while a node has not answered, or while only one holds its last frames.

**Test.** `TestCoordinatorSealsAnEpochThatWasClosedWithoutAnArchiveQuorum` (now `TestCoordinatorDecidesAnEpochThatWasClosedWithoutAnArchiveQuorum`) and `TestLaterEpochIsNotListedWhileAnAbsentNodeCanExtendAnEarlierOne`. Both failed without the fix.

**Rerun.** `end_after_outage_needs_two_copies.py` and `unsealed_epoch_changes_live_playlist.py` pass.

**Cost.** Such a playlist, and its MP4 file, wait for a coordinator while an archive node is down. The first audit after the upgrade seals the gaps of all earlier matches.
