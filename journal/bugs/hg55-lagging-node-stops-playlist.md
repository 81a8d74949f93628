# HG55: A full disk and a distant node stopped live playlists

**Found by** an independent model tester, on the core. One archive disk was full, and another node was 180 ms away. Saving continued, but the playlist stopped.

**Cause.** A relay waited only 150 ms for a third answer, and listed the frames that both of the first two nodes had reached.

**Fix.** It waits for the third node if the two differ by more than a second of video, or by any frame once the encoder has stopped.

**Test.** `TestListingWaitsForTheThirdNodeIfOneOfTwoIsBehind`. It failed without the fix.

**Rerun.** `full_disk_and_distant_node_stop_playlist.py` passes.

**Cost.** While one node lags and another is paused, each refresh takes 2 s.
