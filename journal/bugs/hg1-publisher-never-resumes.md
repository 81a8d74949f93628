# HG1: a delayed publisher never resumed after a stall

**Found.** By an independent model tester, on the live path. A publisher whose frames were 950 ms old when written was paused for
1.2 s. Its viewer then got 0 of 592 frames.

**Cause.** Both publishers skipped only to a keyframe that was at most 900 ms old. That age included the encoder's own delay, so
no keyframe qualified.

**Fix.** A keyframe may wait for half of the time that remains to it when it is written. Without an encode delay, the rule is
unchanged.

The new tests showed a second mistake of this kind. The keyframe limiter repeated its command after ten frames, although those
were already in the encoder. One request then gave several keyframes, some just under 500 ms apart. It now counts only frames
captured after the command, in Go and in JavaScript.

**Test.** `web/testdata/sessions/publisher_encode_delay.txt` runs in both languages.
`TestIrregularStreamsContinueAfterAPublisherStall` simulates delays of up to 1.5 s. Both failed before the fix.

**Rerun.** `live/publisher_never_resumes_live_frames.py` and its control each gave 592 of 592 frames, with one keyframe request.

**Cost.** None is known.
