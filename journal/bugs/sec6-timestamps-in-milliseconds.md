# SEC6: timestamps in milliseconds made a relay refuse other matches

**Found.** By an independent model tester, on the guards. Twenty viewers of one such match, at 2.4 Mbit/s, filled a relay with a
limit of 1,000 Mbit/s.

**Cause.** The ring divided bytes by timestamps, and the relay reserved that rate for each viewer.

**Fix.** The ring's rate is at most 1.25 times the rate at which bytes arrive. The origin also answers `bad_frame` once timestamps
have implied over 250 frames per second for 3 s, while the capture times advanced at least four times as far.

**Test.** `TestByteRateIsBoundedByTheArrivalRate` and `TestTimestampsInAnotherUnitAreRefused` failed before the fix.

**Rerun.** In `guards/millisecond_timestamps_fill_relays.py`, the faulty stream stopped, the utilization was 0.07, and the other
match played and replayed. The control had 0.05.

**Cost.** A publisher with such timestamps, whose recordings played 1,000 times too fast, is now refused.
