# WA48: A live match got an empty, ended playlist

**Found by** an independent model tester, on the core. The relay kept it for the whole match.

**Cause.** A URL token names no epoch. Before the first record, the relay found no epoch that was unsettled.

**Fix.** A match has at least one epoch.

**Test.** `TestMatchWithoutRecordsHasNoCompleteIndex`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** None known.
