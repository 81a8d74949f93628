# WA93: One wrong timestamp lengthened a recording

**Found by** an independent model tester, on the inputs. One frame that was stamped 30 s too late made 4 s of video last 34 s.
One that was stamped 30 s too early did the same.

**Cause.** The forward step counted as a pause, and the backward step as a restart.

**Fix.** A frame after a long step waits for the next one, which shows whether the step was a spike. It does not wait if the input
was really silent for that long. A forward step that undoes a backward one within ten frames is no pause.

**Test.** `TestTimestampFaultsKeepTheDurationAtAnyFrameRate` failed for both directions at every frame rate.
`TestLiveInputDelaysASpikeByOneFrameAndAPauseNotAtAll` (now `TestLiveInputDelaysNeitherASpikeNorAPause`) checks the delay.

**Rerun.** On real processes, both inputs are now recorded as 4.0 s.

**Cost.** A live frame whose timestamp runs ahead of the real time is delayed by one frame.

## Two wrong timestamps

**Found by** a second tester, who put two wrong timestamps within ten frames, or one on the second frame of an input of 3 frames/s. 6 s were recorded as 36 to 66 s.

**Cause.** The filter looked one frame ahead and one back, so it took a correct frame between two early ones for a spike. The timeline remembered one earlier offset, and needed a known frame interval.

**Fix.** The filter remembers the timestamps before the latest two steps. A frame that continues one of them at a steady rate, to within half an interval, is no pause.
A frame waits for a second one if its step is over twice the input's longest silence.

**Test.** `TestTwoWrongTimestampsKeepTheDuration`, which replaces the expected failure, and `TestWrongTimestampBeforeTheFrameRateIsKnownKeepsTheDuration` failed before the fix.

**Comparison.** The old and the new reader got 200 outputs of ffmpeg with constant rates, variable rates and still pictures in five containers, and 6,000 concatenations of them.
Their timestamps were equal, from files and from pipes. So were those of 25 live pipes, in which no frame came over 0.1 s later.
A first version had wider tolerances. It removed real pauses after a restart in 8 of 2,200 inputs, and delayed frames of a live WebM pipe by 1.9 s.

**Rerun.** On real processes, two inputs of 6 s with two wrong timestamps end at 5.97 s. The one of 3 frames/s ends at 5.07 s instead of 5.67 s, because its rate is not yet known.

**Cost.** After a real forward jump of under a minute, a live frame is delayed by two frames instead of one.
A restart whose first or second pause ends exactly where the earlier timestamps would have continued counts as wrong timestamps.
Of 16,000 random inputs with restarts and pauses, that shortened one by 38 s, and one other changed by 0.5 s.

**What remains.** Three or more late timestamps in a row count as a pause and a restart. So do two in a live input that has been silent for half as long as their error, or in one without a constant rate.
Each further frame of lookahead would delay live video after a real jump, by a second at 1 frame/s. `TestKnownBugWA93ThreeLateTimestampsLengthenARecording` (now `TestRunOfLateTimestampsKeepsTheDuration`) was expected to fail.

## Outcome

The [timeline rule](../decisions/timeline-rule.md) corrects up to nine wrong timestamps in a row in a file, and any number in a live input, which it no longer delays.
`TestRunOfLateTimestampsKeepsTheDuration` replaces the expected failure.
