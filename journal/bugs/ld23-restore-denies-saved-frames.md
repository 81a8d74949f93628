# LD23: A restore of the video denied saved frames

**Found by** an independent model tester, on the operator's procedures. A match was live during the backup. After the restore it replayed as complete
without 361 of 640 saved frames, and `tuvalo end` sealed them as never saved, so that an original disk could not bring them back.

**Cause.** The empty coordinators listed no match, and a rebuilt index lowered the trust only of listed ones.

**Fix.** A rebuilt index also distrusts each unlisted match, unless its manifest says that it had ended and all its frames are there.

**Test.** `TestRebuiltIndexDistrustsUnlistedMatchesThatHadNotEnded` (now `TestRebuiltIndexHasTheLegacyVotesOnlyOfMatchesThatHadEnded`). It failed without the fix.

**Rerun.** `video_restore_denies_saved_frames.py` passes: the replay gives `data_loss`, and the original disk returns every frame.

**Cost.** Every match that was live during the backup ends with `data_loss`. One that was interrupted then, and continued later, replays as it was at the backup,
because its segments equal those of a match that never continued.

**A match that continued between two snapshots.** A second tester found that the two earlier snapshots still denied its frames. A node that has kept its vote on
its manifest's word now reports that manifest's last frame, and proves nothing once any answer has a later one.
`TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue` failed without that, and `restore_denies_frames_of_resumed_match.py` passes.
