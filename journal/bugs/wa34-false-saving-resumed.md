# WA34: publishers said that saving had resumed during an outage

**Found.** By an independent model tester, on the connectors. Ten of 20 publishers printed it while two archive nodes stayed down.

**Cause.** Both publishers took the empty status of a newly activated origin for a recovery.

**Fix.** An error ends only when the origin reports none and a further frame is saved, or no frame waits.

**Test.** `web/testdata/sessions/publisher_save_error.txt` runs in Go and JavaScript, and failed before the fix.

**Rerun.** In `connectors/false_saving_resumed.py` and its control, none of 20 publishers printed it.

**Cost.** None is known.
