# WA38: Pages gave wrong information

**Found by** an earlier model trial. They offered replays that did not exist, accepted a refused token, kept a dead match LIVE, kept data
after Remove, and showed internal addresses. The API dropped a misspelt field.

**Cause.** Each page ignored a state or an error.

**Fix.** Earlier work corrected each.

**Test.** `TestBrowserReplayPages`, `TestBrowserPagesWorkOnAPhoneWithTokens`, `TestBrowserSite/FeaturedMatch`, `TestBrowserPublishPage` and
`TestBrowserFollowsAMatchFromBeforeItExistsToItsEnd`.

**Rerun.** There is no script. The tests pass; they were not run against the old code.

**Cost.** None known.
