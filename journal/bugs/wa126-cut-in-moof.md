# WA126: `--end-at-eof` left the match live after a cut within a `moof` box

**Found by** an independent model tester, on the clients. A pipe that closed there gave "the MP4 index is corrupt", and the match did not end.

**Cause.** The MP4 library's error for a short box wraps no end of file, so it did not count as a truncation.

**Fix.** A box that the input ends within is a truncation.

**Test.** `TestCutWithinAFragmentHeaderIsATruncation` tries every offset, and failed before the fix.

**Rerun.** The tester's script passes on real processes.

**Cost.** None is known.
