# LD104: Damage to compacted frames was never repaired after a crash

**Found by** an independent model tester. A node compacted a segment, crashed, and had a bad block in its newest segment. It then claimed frames
that it could not read, and the status counted three complete copies.

**Cause.** Compaction removed the old locations from the index while the new ones were only in memory. A start that could not read a copied record
left the frame in the summary without a location, and a scrub finds only damaged frames that have one.

**Fix.** `relocateRecords` waits for a checkpoint if the segment has a frame of an undeleted match. A segment of only deleted frames needs none, so
its removal still works on a full disk. This also closes a race in which a reader saw neither location, and forgot a sound frame.

**Tests.** `TestScrubFindsDamageToCompactedFramesAfterACrash` failed without the fix. `TestSummaryNamesExactlyTheReadableFrames` is the seeded property.
In the tester's script, the node now copies the frames again, and alone serves all 120.

**Cost.** One checkpoint for each compacted segment. A copy that 1.0.0 has already damaged in this way is still found only by a read, which has an expected failure.
