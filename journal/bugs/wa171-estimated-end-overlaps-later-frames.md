# WA171: A range of `recording.mp4` omitted the frames of a restarted encoder

**Found by** an independent model tester, on the core. An epoch ended with a still picture, and another encoder continued the match. A range that ended in the new epoch's
first GOP had status 200 and 32 of 77 saved frames, and a CDN could keep it for ten minutes.

**Cause.** The last segment before a gap or a new epoch has an estimated end, which can follow later frames. The relay took that end as proof that the listed segments covered the range.

The same mistake had two more effects. A file whose range ended before that estimate stopped at lost frames without `data_loss`. And a `replay` of such a range
gave frames that were captured after its URL's limit.

**Fix.** Such a segment covers a range only through its last frame. A longer range takes the path that looks for later frames, so the change can only add frames or an error.
Segment names and durations stay as they are, because they are cached.

**Tests.** `TestMovieHasTheFramesThatAnEstimatedEndOverlaps`, `TestMovieReportsTheLossThatAnEstimatedEndOverlaps` and `TestURLTokenReachesNoLaterFrameThatAnEstimatedEndOverlaps` failed without the fix.

**Rerun.** `1-movie_range_omits_new_epoch.py` failed before the fix. It and its control pass.

**Cost.** A range that ends between such a last frame and its estimated end is treated like one that ends after it. It gets `data_loss` if the next frames are lost.
