# BP109: A deletion did not drop the frames that wait

**Found by** an independent model tester.

**Cause.** An origin learns of a deletion from the archive nodes, and asked them only while it had subscribers.

**Fix.** It also asks while frames wait.

**Test.** `TestDeletionDropsWaitingFramesWithoutSubscribers`. `deleted_match_keeps_delayed_frames.py` passes.
