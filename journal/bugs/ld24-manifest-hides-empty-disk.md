# LD24: `tuvalo keep` after a restore made empty disks deny frames

**Found by** an independent model tester, on the operator's procedures. After a restore onto empty nodes and a `tuvalo keep`, the replay was complete with 0 of 150 saved frames.

**Cause.** A stored manifest counts as proof that a disk knew the match. Only repair lowered the trust before it wrote one, and `keep` writes one too.

**Fix.** The store itself lowers the trust before it writes any manifest of a recovered match of which it has no trace.

**Test.** `TestManifestDoesNotHideThatTheDiskLackedARecoveredMatch` (now `TestCopiedManifestDoesNotHideThatTheDiskLackedAMatch`). It failed without the fix.

**Rerun.** `keep_after_restore_trusts_empty_disks.py` passes.

**Cost.** None known.
