# WA20: Relays listed different last segments

**Found by** an independent model tester, on the clients and connectors. After `tuvalo end`, 18 of 500 matches had two different complete
playlists.

**Cause.** A seal could include a frame that one node held, and a relay used the first two nodes that answered.

**Fix.** A relay waits for every node while a closed epoch lacks frames that no seal excludes. If all three nodes answer a seal, it ends at
the last frame that two hold, so one crash cannot remove it.

**Test.** `TestIndexWaitsForTheNodeWithTheLastFrameOfASeal` (now `TestIndexWaitsForTheNodeWithTheLastDecidedFrame`), with `TestSealOfAllNodesExcludesAFrameThatOneCrashCouldRemove` (now `TestFinishedListingHasNoFrameThatOneCrashCouldRemove`). It failed
without the fix.

**Rerun.** 0 of 500 matches differ, in the script and in its control.

**Cost.** A seal waits up to 150 ms for the third node. A replay with such an absent frame waits up to 2 s for a paused node.
