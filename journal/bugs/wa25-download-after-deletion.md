# WA25: A download continued after its match was deleted

**Found by** an independent model tester, on the clients and connectors. 74 of 75 MB were read 15 s after the deletion.

**Cause.** The MP4 reader took segments from the cache without checking the match. The original script had stopped showing this only because
the file's layout no longer fills the cache.

**Fix.** The reader checks the snapshot before each batch.

**Test.** `TestDeletionAbortsADownloadFromTheCache`. It failed without the fix.

**Rerun.** A copy of the script that first downloads the file once read 74.0 MB before the fix, and 3.9 MB from socket buffers after it. The
control passes.

**Cost.** A cached download now also fails while no archive node answers.
