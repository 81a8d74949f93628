# LD8: the origin confirmed frames that a replay dropped or misordered

**Found.** By an independent model tester, on the guards. A faulty publisher got Saved for a wrong reference after a skip, for the
previous epoch's `saved_through`, and for timestamps that restarted after a reconnection or in backfill.

**Cause.** The origin compared a frame only with its predecessor on the same connection and of the same message type, and believed
`saved_through`.

**Fix.** `frameorder.History` keeps both ends of each range of frames of an epoch, and compares a frame with its neighbors on both
sides. That does not help a standby or a restarted origin, so an archive node now answers the start of an epoch with the frames
that it holds around `saved_through`. Two nodes hold every saved frame, and both answer before their first vote. A node gets
frames only once they were compared with frame `saved_through`.

If two intact nodes lack part of that frame's GOP, the publisher gets `bad_request`. If the archive may have lost it, the
publisher may be right, so saving continues at a keyframe. Origins still cannot read frames from the archive.

A first version sent no frame before two nodes had answered. It stopped a single reachable node from storing anything, so it was
dropped. Two cases remain unchecked: different frames that reach both origins at once, and a resent frame of equal size whose
payload differs.

**Test.** `TestPublisherThatContradictsSavedFramesIsRefused` failed in all 15 faulty cases, on the same origin and on the standby.
Property tests cover every order of arrival. Two older tests sent contradictory frames by accident. Their fixtures were corrected,
and their assertions are unchanged.

**Rerun.** `guards/unchecked_frames_are_saved.py` got `bad_frame` three times and `bad_request` once. Its control saved every
frame.

**Cost.** The first Saved after an Activate takes one more round trip to the archive, whose nodes read a few frames for it.
Receipts have a new optional field. With archive nodes of `3c65ee8`, only the origin's own memory is checked.
