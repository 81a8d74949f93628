# WA77: The Download button omitted everything after an open gap

**Found by** an independent model tester, on the fixes of replays and inputs. It gave 180 of 1,546 saved frames without
a message.

**Cause.** It limited the file to the listed segments, and the index did not say that more were waiting.

**Fix.** The index has the field `backfilling`, and the button then reports that the file is not available yet.

**Test.** "a download is limited to the saved frames only while its match is unfinished" in
`web/test/replay-source.test.js` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** The button fails while a live match has an open gap.
