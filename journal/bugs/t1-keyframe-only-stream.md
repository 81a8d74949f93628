# T1: A viewer of a keyframe-only stream never caught up

**Found by** a model, when `TestLiveMatchesWithOneIDShareAnOriginAndARelayWithoutMixing` failed once on busy cores. A connected viewer got no frame in 60 s.

**Cause.** It was a product bug in the scheduler, and `3c65ee8` has the same rule. The test's encoder sends only keyframes, and its first
viewer reads nothing while a coordinator restarts. If that took over about 3 s, the viewer fell behind by the whole ring.

For a viewer who may be fast, the scheduler keeps a frame that cannot arrive in time until it expires, because an acknowledgement may
improve the prediction. The rest of a usual GOP is then dropped, which brings the viewer to a new keyframe. Here the next frame was
decodable and only 30 ms newer, so it was too late as well. The relay's trace showed an idle link, a constant lag of 1.9 s and level `full`.
A new connection resumed into the same state.

**Fix.** After a keyframe has been dropped, and until a frame has been sent whole, a keyframe that cannot arrive in time is dropped at once if there is a newer one.

**Test.** In `TestResumerCatchesUpWithAStreamOfOnlyKeyframes`, the viewer got none of the last 150 frames before the fix, for frames of 5 to 30,000 bytes.
In the link model, GOPs of 3 to 16 frames recovered without the fix.

**Rerun.** A copy of the end-to-end test added a random pause of up to 9 s before reading to half of its runs, and 50 ran at once.
A viewer hung in 183 of 422 runs before the fix, and in none of 200 after it. One of those 200 failed otherwise: its viewer was not read for over 10 s,
requested a new ticket, and ended because the ID named another match by then. The test itself is unchanged.

**Cost.** None was measured. The scheduler's recorded scripts are unchanged.
