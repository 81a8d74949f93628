# LD109: Video timestamps far ahead of the audio's dropped all audio

**Found by** an independent model tester. 0 of 470 packets were recorded.

**Cause.** Before its first packet the audio had no lower bound, because it may start before the video.

**Fix.** Audio that precedes the video's start, and stays over 2 s behind while both tracks arrive, gets a new offset, as in the opposite case.

**Test.** `TestTracksWhoseClocksStartApartAreJoined` failed before the fix, and `TestAudioThatStartsBeforeTheVideoKeepsItsTimestamps` guards the other case. On real processes all 470 packets are recorded.

**Cost.** The sound of such an input starts 2 s late for live viewers.
