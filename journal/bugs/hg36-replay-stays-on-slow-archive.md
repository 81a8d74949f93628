# HG36: One slow archive node made replays fail

**Found by** an independent model tester, on the core. `tuvalo replay` failed after 15 s, beside two fast copies.

**Cause.** Only an error made a relay prefer another node, and it sent nothing before a whole batch had arrived.

**Fix.** A batch ends at the first frame after 1 s, and its node is then asked last for 10 s.

**Test.** `TestBatchesLeaveASlowNode`. It failed without the fix.

**Rerun.** Two runs and their controls pass. The slowest replay took 1.6 s; one run before the fix failed after 15.1 s.

**Cost.** None known.
