# WA18: A live MP4 file and playlists changed between requests

**Found by** an earlier model trial. A resumed download was corrupt, and playlists could shrink.

**Cause.** The index preceded the data, and a listing could lose segments.

**Fix.** Earlier work made [the file](../decisions/replay-downloads.md) and [the playlists](../decisions/replay-playlists.md) grow only by appending. One case still
failed: Firefox calls a redirect between loopback ports cross-site, so a cluster without credentials refused its `<video>`. A video with a
loopback referrer is now accepted.

**Test.** `TestDownloadOfALiveMatchResumesWhileItGrowsAndAfterItHasEnded` and `TestPlaylistOnlyGrowsThroughAnInterruptionAndArchiveFaults`
pass. A new case of `TestPublicRequestChecks` covers Firefox. It failed without the fix.

**Rerun.** The Firefox case now passes. The other 26 cases of its script passed before.

**Cost.** None known.
