# WA99: A returning node can fill a listed gap of a live epoch

**Found by** an independent model tester, on the core, by reading. One node has unconfirmed frames of a gap, and is away until the publisher's buffer has
passed that gap. A relay then lists the later segments. When the node returns, its frames are inserted before them.

**Cause.** Only a closed epoch has seals that name its gaps.

**Why it is not fixed.** A gap's seal also seals its epoch, in this release and in `3c65ee8`, so it would stop the encoder. Listing past a gap only while all three
nodes answer would let any single crash stop the playlist of a match that has ever had a gap.

**Two attempts that failed.** Both ran with real archive nodes in one process. Both omitted confirmed frames, which is worse than the bug, so they were discarded.

1. The first stored the seal that fences only a gap's frames, which finished matches use. An epoch with such a fence stays open after a later seal.
   Frames 71 to 80 were confirmed after the coordinator had limited the epoch to 70, and the replay succeeded without them.
2. The second added a fence to the manifest, and named the gap there once two nodes had stored the fence and lacked the frames. That removed the symptom.
   One node then returned on a snapshot from just before the fence. Together with the node that had been away, it confirmed frames 21 to 60 from an origin that
   still had them, and the replay succeeded without them.

A node that starts restores the seals of earlier epochs from the coordinators' record, which is why a snapshot cannot undo those. A fence of an open epoch would have to be in that
record too, or a restarted node would have to refuse backfill until all its peers answer. Relays would also have to wait for the fence, and nodes of `3c65ee8` store none. Neither was attempted.

**Outcome.** [Ledgers](../decisions/ledgers.md) fixed it. The origin reports the gap, and a coordinator opens a ledger whose floor excludes it. That floor is in the match's record, and a restarted process
votes in no earlier ledger, so neither failed attempt recurs. A relay passes a gap only below the decided floor. `TestReturningNodeFillsNoListedGapOfALiveEpoch` runs the schedule, and also offers the gap's frames again.
