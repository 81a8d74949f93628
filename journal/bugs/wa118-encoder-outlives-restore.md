# WA118: After a restore, a running encoder's confirmed frames counted as never saved

**Found by** an independent model tester, on the operator's procedures. A match was interrupted during the backup. An encoder resumed it later, and
kept running through the restore. The replay succeeded with a gap of 302 confirmed frames.

**Cause.** The restored nodes equaled those of a match that had never continued, and so regained their trust. The encoder's `saved_through` showed the loss,
but the origin only continued at a keyframe.

**Fix.** If the match's record was rebuilt and a quorum lacks the frame `saved_through`, the origin saves a loss record before any later frame.

**Test.** `TestEncoderThatOutlivesARestoreRevealsItsLostFrames`. Both cases failed without the fix.

**Rerun.** `2-restore_hides_loss_of_resumed_match.py` failed before the fix, and now gets `data_loss`.

**Cost.** An epoch's state gains `recovered`, which `3c65ee8` ignores. In such a match, a publisher with a false `saved_through` causes `data_loss`.
If no encoder returns with its grant, nothing shows that the match had continued, and it replays as it was at the backup.
