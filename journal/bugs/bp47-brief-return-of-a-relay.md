# BP47: A relay that returned briefly let a minority lower the bitrate

**Found by** an independent model tester, on the live path. Three of eight viewers lowered the target. The fix of BP45
caused it.

**Cause.** The least recent size of the audience came from a time at which that relay itself was silent.

**Fix.** The size is the relay's own count plus the least recent count of the other relays.

**Test.** `TestBriefReturnOfASilentRelayCreatesNoMajority` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** The origin keeps each relay's counts for 6 s.
