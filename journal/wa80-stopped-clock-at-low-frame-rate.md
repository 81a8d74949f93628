# WA80: A stopped clock shortens an input with a low frame rate

**Found by** two independent model testers, on the inputs. At 5 frames/s, 18 s with a repeated timestamp were recorded as 15.2 s.
The publisher of `3c65ee8` does the same.

**Cause.** The interval for repeats is limited to 0.1 s, so that a pause is not taken for the frame rate.

**Fix.** The limit rises for an input that has no faster frames. It follows the least median of five intervals, up to 1 s. That
minimum grows by 1% per frame, so a screen capture's still picture is not taken for its frame rate either.

**Test.** `TestTimestampFaultsKeepTheDurationAtAnyFrameRate` combines seven faults at 1 to 120 frames/s. It failed at 1 to 8
frames/s before the fix, and passes with 30,000 seeds. `TestBurstAfterAStillPictureIsNotStretched` guards the opposite case.

**Rerun.** On real processes, the 18 s were recorded as 15.35 s before the fix and as 17.9 s after it.

**Cost.** If an input has had only slow frames, a burst with one timestamp is now spaced at that rate.
