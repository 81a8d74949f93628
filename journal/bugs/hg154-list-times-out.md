# HG154: a list always timed out with three directories

**Found by** an independent model tester.

**Symptom.** With 70 ms to the store and `limit=1000`, every list was `unavailable`.

**Cause.** A page took 100 IDs from each directory, and looked each up in one directory after another.

**Fix.** A page has 100 IDs in all, asks the directories at once, and starts no further lookup after a second.

**Failed attempt.** With only the first two changes, one of two lists still failed on a busy machine.

**Test.** `TestPageOfSeveralDirectoriesIsBoundedInIDsAndInTime`.
