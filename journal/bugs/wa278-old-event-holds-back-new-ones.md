# WA278: After a publisher's restart, an old event held back the new ones

**Found by** an independent model tester. Scores came up to 10.6 s late.

**Cause.** The next epoch starts after the last picture, which can precede the time of an event. `EventTimeline` stopped at the first event that was not due.

**Fix.** Events of an earlier epoch are due at the first picture of a later one. Go's readers return events in the order of their frames, and hold none.

**Tests.** `web/test/event-timeline.test.js`. In Chromium, every score came with its picture.
