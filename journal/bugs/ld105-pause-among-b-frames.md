# LD105: A still picture with B-frames and sound lost the rest of its GOP

**Found by** an independent model tester. 51 of 449 pictures were not recorded.

**Cause.** Pictures that are decoded before a pause and presented after it waited for the pause to end. The audio had then passed their decode times by over 2 s, so they were skipped.

**Fix.** A picture waits at most 500 ms, of real time or of audio, and then gets the time that its timestamp predicts. A timer covers silent inputs. A step also waits for no lookahead once the audio has passed it.

**Test.** `TestPauseAmongBFramesCostsNoPicture` and the property test `TestEveryFrameOfAGeneratedStreamIsPublishedAtItsTime` failed before the fix. On real processes no picture is missing.

**Cost.** If timestamps jump forward by under a minute in a live input with B-frames and a low frame rate, the few pictures that were predicted keep the jump.

**Rejected.** Later decode times for the held pictures do not help if a B-frame before the pause refers to a picture after it.

**Failed attempts.** The first version counted only real time, and predicted only while no step was in doubt. It passed the original case, and failed 10 of the property test's 128 inputs,
most at 1 or 2 frames per second. The second failed 46 of 1,280, because after a stall the audio arrives in no time. The third failed 4 of 640:
a keyframe after the pause was queued seconds early, and overtook audio that a stall had delayed. Such a keyframe now waits until the audio is near its decode time, which follows the pause.

**MPEG-TS.** A second independent model tester found the loss in a live MPEG-TS pipe, whose last picture before a pause waited for the next one.
A picture whose end is known, by stuffing or by its PES length, is now passed on once the audio has advanced by 0.5 s. `TestPauseInALiveTransportStreamCostsNoPicture` failed before that.

**What remains.** A picture without a known end still waits (`TestKnownBugLD105PauseAfterAPictureWithoutAKnownEndLosesPictures`), because passing it on could truncate it.
