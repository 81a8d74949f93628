# WA115: `match.saved` was sent for a recording with lost frames

**Found by** an independent model tester, on the core. A match was live during a backup, and was ended after the restore. The webhook had no `missing_frame_count`,
although the replay lacked 135 of 380 saved frames and ended with `data_loss`.

**Cause.** A copy counted as complete if it had every frame that any node had, and a lost tail has no length to count.

**Fix.** The event waits while the recording has lost frames, as it does while too few nodes hold it.

**Test.** `TestRecordingWithLostFramesIsNotDescribedAsSaved`. It failed without the fix.

**Rerun.** `saved_webhook_for_lost_frames.py` failed before the fix, and passes.

**Cost.** The event counts in `tuvalo_coordinator_pending_webhooks` until the frames return or the match is deleted.
