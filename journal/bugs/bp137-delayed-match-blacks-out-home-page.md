# BP137: A delayed match without a picture took over the home page

**Found by** an independent model tester. The page stayed black for the delay, and then left the match.

**Cause.** The chooser did not count `delayed` as a state without video. Between the StreamConfig and the first picture, the state was `waiting`.

**Fix.** It counts that state, which now lasts until the first picture.

**Tests.** `web/test/live-source.test.js` covers the state, and `pages.test.js` the chooser.
