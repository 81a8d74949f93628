# BP43: Repeats that were 1 ms apart stopped `publish`

**Found by** an independent model tester, on the fixes of replays and inputs. The origin refused them as over 240 frames
per second.

**Cause.** The fix of BP37 covered only ticks below 0.5 ms.

**Fix.** Once the input has shown a regular step, any step below 2.5 ms is a repeat. An input with only such steps is
still refused.

**Test.** The case of 1 ms in `TestStoppedTimestampsLeaveTheLaterSpeedUnchanged` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
