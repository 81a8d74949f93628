# An old disk with some of the lost frames cleared `data_loss`

An independent model tester found it, on the archive. After a loss of two disks, a node started on a snapshot. The replay succeeded with 150 of 300 confirmed frames.

**Cause.** One frame stood for a lost tail of unknown length, so the return of that frame ended the loss. A returned disk could also deny frames in place of any replacement node.

**Fix.** A loss record now says that the tail is lost. Only an End, a seal from before the loss, or a frame that the encoder sends after the loss closes it.
Only a replacement's own predecessor answers for it.

**Test.** `TestOldDiskWithSomeLostFramesLeavesTheOthersLost` and `TestReturnedDiskDoesNotAnswerForAReplacement` (now `TestReturnedDiskProvesNoAbsence`). `TestEncoderThatContinuesBoundsALoss` shows that the tail closes.

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** An unfinished epoch keeps `data_loss` even if the returned disk has every frame. Nothing tells that disk from a snapshot: the script
saves its last 150 frames in one burst, so the log ends that coordinators hear once a second need not differ. The loss record's timestamp now holds a version, which earlier releases ignore.
