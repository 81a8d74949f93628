# BP13: waiting viewers missed the first GOP from other origins

**Found.** By an independent model tester, on the live path. Up to 4 of 30 viewers started at frame 61.

**Cause.** A root looked the match up every 1.5 s, which left the first keyframe too little of its 2 s.

**Fix.** A root of a scheduled or interrupted match looks it up every 500 ms. That does not depend on the origins being down,
because a grant also avoids full and slow ones.

**Test.** `TestRootOfAScheduledMatchLooksItUpTwiceASecond` failed before the fix.

**Rerun.** In `live/waiting_viewer_misses_first_gop.py` and its control, all 30 viewers got frame 1.

**Cost.** Each such match with waiting viewers costs the coordinators up to four lookups per second in each site, three times as
many as before.
