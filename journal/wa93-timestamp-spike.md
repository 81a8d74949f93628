# WA93: One wrong timestamp lengthened a recording

**Found by** an independent model tester, on the inputs. One frame that was stamped 30 s too late made 4 s of video last 34 s.
One that was stamped 30 s too early did the same.

**Cause.** The forward step counted as a pause, and the backward step as a restart.

**Fix.** A frame after a long step waits for the next one, which shows whether the step was a spike. It does not wait if the input
was really silent for that long. A forward step that undoes a backward one within ten frames is no pause.

**Test.** `TestTimestampFaultsKeepTheDurationAtAnyFrameRate` failed for both directions at every frame rate.
`TestLiveInputDelaysASpikeByOneFrameAndAPauseNotAtAll` checks the delay.

**Rerun.** On real processes, both inputs are now recorded as 4.0 s.

**Cost.** A live frame whose timestamp runs ahead of the real time is delayed by one frame. Two or more late timestamps in a row
still count as a pause and a restart.

**What remains.** A second tester put two wrong timestamps within ten frames, or one on the second frame of an input of 3 frames/s. 6 s were recorded as 36 to 66 s.
By reading, `isReturn` remembers one earlier offset, and needs a known frame interval. No fix was attempted. `TestKnownBugWA93TwoWrongTimestampsLengthenARecording` is expected to fail.
