# HG2: joiners got no keyframe after one short GOP

**Found.** By an independent model tester, on the live path. With no declared keyframe interval and one early keyframe, a joiner
got 0 of 600 frames.

**Cause.** The relay never requested a keyframe while its estimate of the interval was short, and only a keyframe could correct
the estimate.

**Fix.** A relay requests one when the current GOP has lasted 2.9 s, whatever was estimated or declared. Two more waits had no
bound without periodic keyframes. A viewer whose link had been slow never caused a request; it now does when a GOP exceeds 10 s
and the declared interval. A still picture repaid almost none of the keyframe debt, so about the ninth joiner got no picture; the
excess debt now lapses after at least 5 s, in Go and in JavaScript.

A publisher still waits ten frames between two commands, which is 20 s at the lowest frame rate. A timeout for that count was
tried and removed: `TestLimiterSpacingWithEncoderLatencyAndPauses` showed that it allows adjacent keyframes after a pause.

**Test.** `TestJoinersOfIrregularStreamsGetAKeyframe`, `TestViewerThatWasSlowRecoversWithoutPeriodicKeyframes` and
`TestGoAndJavaScriptCommandKeyframesForAStillPicture` failed before the fix.

**Rerun.** In `live/joiner_gets_no_keyframe_after_short_gop.py`, the joiner got 600 frames in 20 s, and 596 in the control.

**Cost.** Slow viewers can cause one keyframe in 10.7 s. The limit of 10% now refers to the configured bitrate, which a still
picture does not use.
