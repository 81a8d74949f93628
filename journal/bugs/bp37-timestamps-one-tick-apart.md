# BP37: Timestamps one tick apart were refused as over 240 fps

**Found by** an independent model tester, on the fixes of the commands. ffmpeg writes them into MPEG-TS after its source
has stepped back.

**Cause.** They counted as progress. The tolerance that the fix of BP24 removed had hidden that, by squeezing the frames
into a few milliseconds.

**Fix.** A step below 0.5 ms is a repeat.

**Test.** `TestStoppedTimestampsLeaveTheLaterSpeedUnchanged` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
