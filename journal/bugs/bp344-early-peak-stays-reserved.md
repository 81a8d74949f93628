# BP344 (open): one peak of a variable bitrate stays reserved for the whole epoch

**Found by** an independent model tester. It is a regression from [the fix of BP125](bp125-still-input-overfills-relay.md), whose recorded cost omitted it.

**Symptom.** A 1080p file had 6 s at 2.5 Mbit/s, and then 1.2 Mbit/s. 25 s after the peak, a relay of 100 Mbit/s was still full with 36 of 56 viewers that fit.

**Cause.** `motionEstimate.maxMovingRate` never decays.

**Why it is open.** With a decay, an animated pause would overfill the relay again when the game resumes. A schedule with the bitrate avoids the bug.

**Test.** `TestKnownBugBP344EarlyPeakOfAVariableBitrateStaysReserved` is expected to fail.
