# WA58: Video after stopped timestamps was recorded too fast

**Found by** an independent model tester, on the fixes of the commands. After a source had stepped back by 5 s behind
ffmpeg, 9 s of video ran at up to 4.5 times their speed.

**Cause.** The fix of WA12 took every run of repeats for a burst, whose time later frames must repay.

**Fix.** A run is a burst only if it has a gap of about its length before or after it. Any other moves the later frames.

**Test.** `TestStoppedTimestampsLeaveTheLaterSpeedUnchanged` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
