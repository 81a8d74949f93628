# WA275: Searches ignored the time range, and opened the wrong round

**Found by** an independent model tester. "Round 1" and Enter opened Round 11, and a card that appeared under the pointer stayed last.

**Cause.** Results by ID were appended unfiltered. Enter took the first result, in which a number may be part of another. Appended cards were never moved.

**Fix.** The range filters every result, stays in view, and reports an incomplete field. Results by ID are sorted by their end, and the lower-case prefix is searched too. Enter requires whole numbers. Appended cards move to their index at the first refresh after the grid is left.

**Tests.** `web/test/search.test.js` and `TestBrowserSite/SearchAndBack`, which had relied on the bug to show a search by ID.

**Failed attempt.** Above the cards, the range pushed them off a phone's screen.

The list itself still shows Round 11 for that search, because the text may be incomplete.
