# WA83: An unfinished match's MP4 file changed with its state

**Found by** two independent model testers. The file lost its last GOP when a match stopped counting as stalled, and a resumed download was unplayable.
It lacked that GOP for some seconds after the encoder had left. An interrupted match's file had frames of only one node, which the next seal withdrew.

**Cause.** Live, stalled and interrupted matches each had their own rule for the end of the file.

**Fix.** In every state the file ends with the last frame that two archive nodes have reached, and the Download button asks for that range. If an absent node
may have saved later frames of a stalled or interrupted match, the answer is `unavailable`. A fragment's duration now depends only on earlier frames.

**Test.** `TestMovieOfALiveMatchHasItsLastGOPWhetherOrNotItIsStalled`, `TestMovieHasTheLastGOPWithoutACoordinator`, `TestMovieOfAnInterruptedMatchOmitsFramesThatASealCanExclude` (now `TestMovieOfAnInterruptedMatchHasOnlyDecidedFrames`)
and a test of the appended bytes, which WA101 has replaced. All failed without the fix. The first two replace tests that required the omission.

**Rerun.** `2-stalled-mp4-shrinks.py`, also with `--restart`, and `interrupted_movie_has_unsaved_frames.py` pass.

**Cost.** Requests for a live match's file no longer share a layout for a whole segment. Durations in a growing file are estimates. The file no longer needs a coordinator.

**One full disk and one absent node.** A third tester found that a live match's file then lacked up to a segment of saved frames. The relay now waits up to a second for a second
node to have them, and otherwise answers `unavailable`. `TestMovieOfALiveMatchWaitsForFramesThatAnAbsentNodeMayHaveSaved` failed without that, and `live_movie_omits_saved_frames.py` passes.

This fix caused [WA101](wa101-growing-movie-has-holes.md).
