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
dropped.

**Test.** `TestPublisherThatContradictsSavedFramesIsRefused` failed in all 15 faulty cases, on the same origin and on the standby.
Property tests cover every order of arrival. Two older tests sent contradictory frames by accident. Their fixtures were corrected,
and their assertions are unchanged.

**Rerun.** `guards/unchecked_frames_are_saved.py` got `bad_frame` three times and `bad_request` once. Its control saved every
frame.

**Cost.** The first Saved after an Activate takes one more round trip to the archive, whose nodes read a few frames for it.
Receipts have a new optional field. With archive nodes of `3c65ee8`, only the origin's own memory is checked.

## Two payloads with one sequence

**Cause.** Only the header and size of the ends of a range were compared, and an archive node voted for any frame whose ID it held.

**Fix.** An origin keeps a checksum of each of the last 7,200 frames. An archive node compares a duplicate with its own copy, also
within one commit, and answers a different one with a new verdict. Two quorums share a node, so only one version can be confirmed,
even through both origins at once. The publisher gets `bad_frame`.

**Test.** `TestResentFrameMustEqualTheOriginal`, `TestFrameThatDiffersFromTheStoredOneGetsNoVote`,
`TestOnlyTheFirstOfTwoConcurrentFramesGetsAVote` and two new cases of the test above, on real processes, failed before the fix.

**Cost.** An origin keeps 56 KiB per active match. An archive node reads each duplicate from its disk. An origin of `3c65ee8` does
not know the verdict, and gets no vote from that node.

**Still open.** If the first version reached only one node, the two others can confirm the second before that node refuses it.
Waiting for the third node would stop saving after a single crash. A replay from that node alone cannot tell that its copy lost the
vote, and must still succeed. `TestKnownBugLD8OneNodeReplaysAnUnconfirmedVersionOfAFrame` (now `TestOneNodeReplaysNoUnconfirmedVersionOfAFrame`) showed it.

## Outcome

Decisions store a digest of their frames, and readers and repair compare it. `TestOneNodeReplaysNoUnconfirmedVersionOfAFrame` replaces the expected failure. See [ledger-storage.md](../decisions/ledger-storage.md).
