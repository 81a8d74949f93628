# WA65: A full disk stored the End before its frames

**Found by** an independent model tester, on the archive. Disks below their reserve held the End at frame 300, but only 177 frames.
The recording was called complete and later changed, or the publisher got `encoder_replaced`.

**Cause.** An End may use the reserve, and a node went on storing a connection's records after it had refused one. Repair likewise copied the End
before the frames. Coordinators also took an encoder that waited for its confirmation for absent, and recorded that End.

**Fix.** After a disk error, the store refuses every later record of that connection. Repair copies the End last. A coordinator leaves an archived End
to an origin that reports an encoder with unsaved frames.

**Test.** `TestSourceStoresNoEndAfterAFailedFrame`, `TestRepairCopiesNoEndBeforeItsFrames` and `TestArchivedEndIsLeftToAnOriginThatIsStillSaving`.
Each failed without its fix.

**Rerun.** `full_disk_stores_end_before_frames.py` passed 6 times, and its control once. In a seventh run the backlog was saved before the check.

**Cost.** A match stays live, or becomes interrupted, while its last frames wait for space.
