# An epoch without frames made a complete copy unreplayable

An independent model tester found it, on the archive. An encoder took a grant and sent nothing, and a second one finished the match. With two archive nodes down, the replay was `unavailable`.

**Cause.** A seal held only a timestamp, which cannot prove that an epoch is empty.

**Fix.** A seal also states the last confirmed sequence, for its own epoch and for each earlier one that has none.

**Test.** `TestOneCopyReplaysAFinishedMatchWithEmptyEpochs`.

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** The seal record uses its sequence field, which earlier releases ignore. An epoch that an earlier release sealed, or that no quorum ever sealed, still needs two nodes.
