# A replica that stopped storing a live match counted as complete

An independent model tester found it, on the operator's procedures. One disk filled during a match. Status showed no under-replicated match, and `remove-node` left 600 frames with one copy.

**Cause.** The audit excused a missing tail of any length while the match was live.

**Fix.** A copy must hold every frame that any holder reported. The audit asks a lagging node again for up to 750 ms, so that frames in flight can arrive.

**Test.** `TestCopyThatStoppedStoringALiveMatchIsIncomplete`.

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** Each page of an audit can take 750 ms longer. A node that lags by more now makes its live matches under-replicated.
