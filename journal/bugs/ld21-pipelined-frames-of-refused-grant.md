# LD21: Frames behind a refused epoch start were stored

An independent model tester found it, on the archive. The tester saw it in the code, and a store test reproduced it: the frames of a second grant of one epoch entered the first grant's recording.

**Cause.** Only the start of an epoch names its grant, and an origin sends frames without waiting for its verdict.

**Fix.** A node refuses all records of an epoch on a connection whose start it has refused, also if both starts share a commit.

**Test.** `TestFramesBehindTheStartOfAnotherGrantAreNotStored`.

**Rerun.** There is no script.

**Cost.** None.
