# WA279: A replay lost the score after 1,024 events without a picture

**Found by** an independent model tester. A clock event ran during a still picture.

**Cause.** The full timeline dropped its oldest event, and took that event's repeats for duplicates.

**Fix.** It drops the oldest event that a later one of its key replaces.

**Tests.** `web/test/event-timeline.test.js`.
