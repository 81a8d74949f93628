# HG155: Disks that filled unevenly blocked the playlist, the MP4 file and decommissioning

**Found by** an independent model tester. Two nodes reached their reserve before the third. `media.m3u8` and `recording.mp4` then answered 503 until space was freed.

**Cause.** The last node held frames that were never saved. A proposal had every frame of any answer and waited for its second copy, which no full disk accepts.

**Fix.** If that wait times out, the coordinator proposes again without the frames that the fenced voters prove unsaved: two of three, or one of two, have never held them.
The first proposal still keeps such frames, because an encoder may not be able to send them again. The model has the rule as `OmitsUnsaved`.

**Tests.** `TestUnsavedFramesOnTheLastDiskWithSpaceBlockNoDecision` failed without the fix. `TestProposalHasEverySavedFrame` is the seeded property.
In the tester's script, both resources now answer 200.

**Cost.** Such a decision takes 10 s.

**What remains.** If one node is full and a second is down, the saved frames have one reachable copy, and the decision waits for space or for that node. `replay` works meanwhile.
Letting repair use the reserve was rejected: the full node lacks everything since it filled, which soon exceeds the reserve that deletions need.
