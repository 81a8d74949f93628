# WA80: A stopped clock shortens an input with a low frame rate

**Found by** two independent model testers, on the inputs. At 5 frames/s, 18 s with a repeated timestamp were recorded as 15.2 s.
The publisher of `3c65ee8` does the same.

**Cause.** The interval for repeats is limited to 0.1 s, so that a pause is not taken for the frame rate.

**Fix.** The timeline learns a slow input's interval, up to 1 s, as the least median of five. A repeat gets that interval only as far as
it has really arrived that slowly. A restart or a jump continues at it too.

**Test.** `TestTimestampFaultsKeepTheDurationAtAnyFrameRate` combines seven faults at 1 to 120 frames/s. It failed at 1 to 8
frames/s before the fix.

**Rerun.** On real processes, 18 s from a live pipe are recorded as 17.99 s, instead of 15.35 s.

**Still open for files.** The first fix used the slow interval for every repeat, and caused [WA96](wa96-still-start-stretches-bursts.md).
No rule can get every file right, however far it reads ahead. A stop of 5 s at 5 frames/s has the same timestamps as a still picture
with one burst of 25 frames, which must not be stretched (`TestOneBurstAfterAStillPictureIsNotStretched`).
`TestKnownBugWA80StoppedClockShortensALowFrameRate` (now `TestStoppedClockKeepsTheDurationOfAFileWithALowFrameRate`) showed it.

**Cost.** A discontinuity right after a still picture can add up to 1 s.

## Outcome

The [timeline rule](../decisions/timeline-rule.md) takes such repeats in a file for a stopped clock, and warns. The other history with the same timestamps, one burst after a still picture,
is then stretched. A live input tells the two apart by their arrival. `TestStoppedClockKeepsTheDurationOfAFileWithALowFrameRate` replaces the expected failure.

## Sound as a reference

Counting the sound between the repeats seemed to tell the two histories apart, and was rejected after a measurement. Muxers order packets by their timestamps, not by their capture. ffmpeg wrote a video clock that stopped for 5 s,
in which about 215 audio packets were captured. Between the repeats, FLV and Matroska had 1 of them and MPEG-TS 15. That is the order of a burst, so absent sound proves nothing. Present sound could only confirm a stop, which is already
the default unless a long pause is near, and containers that store each track in chunks put sound within a burst too.
