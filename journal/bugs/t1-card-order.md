# T1: `TestBrowserSite/CardOrder` waited for frames of a match without an encoder

**Found by** CI, which refused a commit because a connected Go viewer got no frame in 60 s.

**Cause.** The test was wrong. It started ten viewers of the match on the last card, and waited for a frame for each. The cards are
ordered by viewer count, and the last one was usually `final`. But if the coordinator still counted the previous subtest's viewer
of `final`, the last card was `silent`, whose encoder has left on purpose. In 1 of 30 runs, a copy that logged its choice failed with CI's
message when the cards read "1 viewer, final" and "0 viewers, silent". The keyframe bugs HG2 and HG3 have the same symptom, but were not involved.

**Fix.** The page's first list always ranks `silent` first, and later lists have the real counts. The test then does what its
passing runs did: ten viewers must get frames of `final`, and its card must show them, stay last and keep the focus.

**Cost.** None.
