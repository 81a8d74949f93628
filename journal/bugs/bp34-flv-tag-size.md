# BP34: A damaged FLV tag size ended the input

**Found by** an independent model tester, on the clients and connectors. One flipped bit left 43 of 180 frames.

**Cause.** The reader waited for the whole declared size before it checked the tag, which took a file for truncated and
would hold a pipe for up to 16 MiB.

**Fix.** While it waits, it looks for the tag's true trailer before another header.

**Test.** `TestFLVTagSizeBeyondTheInputIsDamage` failed before the fix, for a file and for a pipe.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
