# WA364: a restore of video made the cluster's directory in the bucket foreign

**Found by** an independent model tester.

**Symptom.** A confirmed deletion left the video in the old directory, and retention stopped for the earlier recordings.

**Cause.** The backup procedure omitted the file `object-directory`, and a deletion looked only at owned directories.

**Fix.** A deletion is not confirmed while another directory has the match, and its error names the flag that adopts it. The procedure saves and restores the file.

**Rejected.** Storing the name in the segments or in `tuvalo backup`: a separate cluster that is restored for an export would then own the directory of a running one, and expire its recordings.

**Test.** `TestDeletionIsNotConfirmedWhileAnotherDirectoryHasTheVideo`.

**Still open.** After a restore without the file, retention spares the earlier recordings until their directory is adopted, and nothing reports that.
