# WA300: an upload stored an incomplete list of formats for good

**Found by** an independent model reviewer, from the code.

**Symptom.** The scan of formats stops after 0.67 s, so the `index.m3u8` of a long recording from a busy node could omit a late one. An object is never corrected.

**Fix.** That timeout applies only to a request. An upload scans the whole recording, or fails.

**Test.** None shows the bug, which was not reproduced. The scan reads only the index, and no test fault makes that slow.

**Limit.** The bit rates come from the node's own frames, as they do before the move, so they can include frames that the decision omits.
