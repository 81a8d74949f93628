# HG155: Disks that filled unevenly blocked the playlist, the MP4 file and decommissioning

**Found by** an independent model tester. Two nodes reached their reserve before the third. `media.m3u8` and `recording.mp4` then answered 503 until space was freed.

**Cause.** The last node held frames that were never saved. A proposal had every frame of any answer and waited for its second copy, which no full disk accepts.

**The first fix failed, and was undone.** After that wait timed out, the coordinator proposed again without the frames that the fenced voters proved unsaved. The tester's script passed, and so did
the model, which checks saved and listed frames but not whether two replays are equal. A second independent model tester then saw a finished match replay 197 frames, and 112 ten seconds later:
a frame stream waits only 2 s for the decision, and then serves every frame that an answer holds. `TestFullDisksDoNotChangeTheFramesOfAFinishedMatch` failed with that fix.

**Why it was not extended.** Readers would have to omit the same frames, but the proof needs the voters' processes, so it ends with a restart. Refusing every frame with one copy instead
would make `replay` unavailable whenever one disk is full and another node is down. A wait that ends once space is freed is less harmful than either.

**Open.** The decision waits for space on a second node. So does that of a match whose saved frames have one reachable copy, because one node is full and a second is down.
`replay` works meanwhile. `TestKnownBugHG155DecisionWaitsForAFullDisk` has both cases.
Letting repair use the reserve was rejected: the full node lacks everything since it filled, which soon exceeds the reserve that deletions need.
