# WA119: A live match's MP4 file came from an earlier listing

**Found by** an independent model tester, on the core. One archive node lagged by a GOP, and another crashed. A relay that had served the file before answered
with 65 of 85 saved frames.

**Cause.** A relay keeps its listing if the new one is shorter. It then forgot that the new one had frames which the absent node may have saved, on which
[the fix of WA83](wa83-movie-depends-on-state.md) relies.

**Fix.** The kept listing takes over the end of those frames, so the relay waits for a second copy or answers `unavailable`.

**Test.** `TestEarlierListingOmitsNoSavedFrameFromAMovie`. It failed without the fix.

**Rerun.** `live_movie_uses_earlier_listing.py` failed before the fix, and passes.

**Cost.** None beyond that of WA83.
