# BP44: A download on slow links kept returning to a paused archive node

**Found by** an independent model tester, on the fixes of replays and inputs. It took twice as long.

**Cause.** The fix of HG36 gave slow nodes the same penalty as silent ones.

**Fix.** A node that returned frames is asked before one that returned none.

**Test.** `TestSlowNodePrecedesOneThatSentNothing` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
