# WA79: One dropped frame compressed the repeats after it

**Found by** an independent model tester, on the input fixes. When ffmpeg then held its timestamp, 19 s were recorded as
14.6 s. The fix of WA75 caused it.

**Cause.** The spacing of repeats came from the last step alone, and a long step counted as a stall for any number of
repeats. A pause was also remembered for its whole duration, so correct frames were played at twice their speed.

**Fix.** Repeats beyond those that fit the last step get the mean interval of about 20 steps. A pause is forgotten
within about half a second of regular frames.

**Test.** All five cases of `TestStoppedTimestampsAfterAnIrregularStartKeepTheRate` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None was measured.
