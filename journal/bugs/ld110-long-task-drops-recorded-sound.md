# LD110: A long task in the game dropped sound from the recording

**Found by** an independent model tester. Each task of 5 s left 3.1 s of silence, without an error.

**Cause.** After the task, a picture left its encoder before the queued sound. The publisher dropped every packet that was over `MAX_TRACK_SKEW` behind it. The reverse order dropped pictures.

**Fix.** `TrackInterleaver` holds the frames of the leading track while the other encoder makes progress. After 750 ms without progress it releases them, and sound that is then dropped causes `audioerror`. Sound also waits for the first keyframe.

**Tests.** `web/test/track-interleaver.test.js` has a seeded property for 1 to 240 fps with pauses. In Chromium, three tasks of 5 s left no silence.

**Rejected.** Skipping captures until the sound has caught up does not protect a picture that is inside its encoder.

**Cost.** An encoder that stops delays the other track once, by the timeout.

## Failure of the first fix

A second independent model tester called `finish()` right after a task of 5 s. The recording had 7.0 s of video and 2.0 s of sound, without an error.
The encoder stopped while the worklet's blocks still waited in its port. `finish()` now closes the worklet, whose answer follows those blocks.
It waits for at most 750 ms of an unblocked thread, because a closed context does not answer. `audio-encoder.test.js` runs the real worklet with a delayed port.

## Regression of the second fix

A third independent model tester measured 770 ms instead of 21 ms for `finish()` with a closed `AudioContext`, so a page that left 300 ms later did not end its match.
The wait now ends when the context is closed or the capture is aborted. `audio-encoder.test.js` tests both.
