# WA80: A stopped clock shortens an input with a low frame rate

**Found by** two independent model testers, on the inputs. At 5 frames/s, 18 s with a repeated timestamp were recorded as 15.2 s.
The publisher of `3c65ee8` does the same.

**Cause.** The interval for repeats is limited to 0.1 s, so that a pause is not taken for the frame rate.

**Fix.** None has been tried, and the bug is open.

**Test.** `TestKnownBugWA80StoppedClockShortensALowFrameRate` is its expected failure.
