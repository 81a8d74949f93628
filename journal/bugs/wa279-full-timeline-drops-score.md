# WA279: A replay lost the score after 1,024 events without a picture

**Found by** an independent model tester. A clock event ran during a still picture.

**Cause.** The full timeline dropped its oldest event, and took that event's repeats for duplicates.

**Fix.** It drops the oldest event that a later one of its key replaces. That alone still omitted 7 of 1,031 events, so the bound is now 40,000: an hour at the highest rate.

**Tests.** `web/test/event-timeline.test.js`.
