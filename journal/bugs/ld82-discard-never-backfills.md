# LD82: With very short GOPs, a publisher discarded its whole full buffer instead of saving it

**Found by** an independent model tester, on the fix of LD81. Two archive nodes were down until the publisher's buffer had overflowed, and its origin failed.
The input had only keyframes. After the nodes had returned, nothing was saved until every buffered frame had been discarded.

**Cause.** The publisher discarded the missing frames up to its oldest keyframe, and waited for a receipt that asked for that keyframe. By then it had left the full buffer too.

**Fix.** Both the Go and the browser publisher send that keyframe right after the Discard.

**Tests.** `TestBackfillFollowsADiscardWithoutAnotherReceipt` and "backfill follows a Discard without another receipt" failed before the fix.

**Rerun.** In the tester's script, with `tuvalo publish`, 3,776 and 3,768 frames were not saved before the fix, and 620 and 619 with it. With a keyframe per second it is about 710 either way, which is the overflow.
