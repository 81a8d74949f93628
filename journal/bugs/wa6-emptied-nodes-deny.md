# Emptied nodes denied frames after a loss of the coordinator

An independent model tester found it, on the archive. The coordinator and two archive nodes lost their disks, and the third node returned last. The replay succeeded with 90 of 300 confirmed frames.

**Cause.** A new disk distrusted only the matches that the coordinators listed at its start.

**Fix.** A node has no trust in an imported match of which it holds neither a manifest nor the first frame. The exception is a disk that the grant named,
because that is older than every frame. A disk that has lost records also distrusts the matches that were not listed.

**Test.** `TestEmptiedNodesDenyNoFrameOfAMatchThatTheCatalogHadLost`. `TestDisksThatAreOlderThanARecoveredMatchDenyItsFrames` guards against a false `data_loss`.

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** A replica set has the further field `archive_disks`, which adds 51 bytes of JSON to records, grants, routes and replay URLs.
