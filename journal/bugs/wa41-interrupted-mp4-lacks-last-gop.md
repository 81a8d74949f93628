# WA41: An interrupted match's MP4 file lacked its last GOP

**Found by** an independent model tester, on the clients and connectors. It had status 200 and 120 of 180 pictures.

**Cause.** The relay took the match for live, from a record up to 10 s old, from the URL token, or from a snapshot 100 ms old.

**Fix.** A file that reaches the end of an unfinished match needs a coordinator's current answer and a new snapshot.

**Test.** `TestMovieOmitsTheLastGOPOnlyIfTheMatchIsKnownToBeLive` (now `TestMovieOfALiveMatchHasItsLastGOPWhetherOrNotItIsStalled`). It failed without the fix.

**Rerun.** All three variants and their controls pass.

**Cost.** Without a coordinator quorum, a live match's MP4 file is `unavailable` unless `to` has passed. A paused coordinator can delay it
by 4 s.

[WA83](wa83-movie-depends-on-state.md) has since replaced this fix, its test and its cost.
