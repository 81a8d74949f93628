# BP364: A track that ended silenced the match without `audioerror`

**Found by** an independent model tester. After `track.stop()`, viewers heard silence, and the publisher emitted nothing.

**Cause.** The publisher checked only the state of its own AudioContext, which keeps running and renders silence.

**Fix.** The same check, at each captured picture, reads the track's `readyState` and `muted`. A listener would not do, because `stop()` fires no `ended` event. A track that the page has disabled is not reported.

**Tests.** `web/test/audio-encoder.test.js`.

**Cost.** None.
