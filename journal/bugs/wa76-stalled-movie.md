# WA76: The MP4 file of a stalled match lacked its last GOP

**Found by** an independent model tester, on replays. After the end of a pipe, `recording.mp4` had status 200 and 240 of
300 saved frames.

**Cause.** The match stays live until `--abandon-timeout`, and a live match's file has only the segments that can no
longer change.

**Fix.** Coordinators tell relays that a match is stalled. Its file then ends with the last frame that two archive nodes
have reached, and the Download button asks for that range. The playlist and the index's segments are unchanged. For the
few seconds until a match counts as stalled, its file is still that of a live match.

**Test.** `TestMovieOfAStalledMatchHasItsLastGOP` (now `TestMovieOfALiveMatchHasItsLastGOPWhetherOrNotItIsStalled`) and the download case in `replay-source.test.js` failed before the
fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** The index and the reply to a lookup have one more field.

[WA83](wa83-movie-depends-on-state.md) has since replaced this fix and its test.
