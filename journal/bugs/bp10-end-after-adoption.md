# BP10: a match that ended just after an adoption saved nothing

**Found.** By an independent model tester, on the archive. The publisher still held every frame.

**Cause.** The origin looked the match up every 2 s, and passed an End on at once while it knew of no archive nodes.

**Fix.** It now looks the match up first. If there are nodes, the End waits for the backfill. An adoption that commits between
this lookup and the End counts as later than the End, and the publisher is told that nothing was saved.

**Test.** `TestMatchThatEndsRightAfterAdoptingArchiveNodesIsSaved` failed before the fix.

**Rerun.** In `storage/end_after_adoption_saves_nothing.py` and its control, all four publishers exited with 0.

**Cost.** One lookup for each End without archive nodes.

## The remaining race

**Found.** One run of the script replayed no frame for two of four matches, and 35 further runs passed.

**Wrong guess.** The lookup can fail, read a lagging cache or precede the adoption, and the End was then confirmed with nothing saved. That was a real
fault, but not this one. The End now says that it is unrecorded, and the coordinator refuses it in the same compare-and-swap if the match has nodes. The encoder
reconnects and backfills. `TestUnsavedEndDoesNotEndAMatchWithArchiveNodes` and `TestUnsavedEndIsRefusedOnceTheMatchHasArchiveNodes` cover both sides.

**Cause.** The script started all nodes at once, so their one-second heartbeats had the same phase. With random phases, 2 of 24 runs showed the symptom.
The script had counted an `unavailable` as zero frames. A relay learns of new archive nodes with its next heartbeat, and was asked before that.
Its view had no archive node in each of three further failures, and two seconds later every frame replayed. Its error wrongly blamed a missing codec configuration.

**Fix.** A relay that knows none of a recording's nodes waits up to 1.5 s for them, once (`TestRequestWaitsForTheHeartbeatThatNamesNewArchiveNodes`).
