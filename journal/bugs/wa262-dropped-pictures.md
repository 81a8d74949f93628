# WA262: Pictures dropped in congestion left the sound late

**Found by** an independent model tester. An encoder dropped pictures for 4.7 s while its latency fell by 1.8 s. The sound stayed 1.77 s late, in the recording too.

**Cause.** The timeline compared a pause with the latency of the last ten frames, so a falling latency looked like a jump. It ignored the audio, which had covered the pause and kept its own offset.

**Fix.** `isEarlyPause` is the one rule: a pause is in doubt only if the frame is too early for the input's lowest latency, and the audio has not continued during it.

**Test.** `TestFramesDroppedInCongestionKeepAllTimestamps` failed before the fix. On real processes the tracks are now 0.000 s apart.

**Cost.** A forward jump of only the video is kept if it is smaller than the latency that the input has gained.

**Rejected.** Keeping every step that the audio has reached, before any other check, would also keep a short spike in a file whose audio is stored ahead.

**Regression.** A second independent model tester found that audio which merely arrived 0.8 s before its video confirmed a step of 1.6 s, which left 8 of 10 streams out of sync.
The audio now has to advance beyond its earlier lead. `TestLeadingAudioDoesNotConfirmAStepOfTheVideo` failed before that.
