# LD108: An empty NAL unit cost the rest of its GOP

**Found by** an independent model tester. 30 of 180 pictures were recorded.

**Cause.** Any empty unit counted as damage, because zeroed data reads as a run of them.

**Fix.** Only adjacent empty units, or a lone one, are damage. Others are removed.

**Test.** `TestUnusualH264FramingChangesNoFrame` failed before the fix. On real processes all 180 pictures are recorded.

**Cost.** None.
