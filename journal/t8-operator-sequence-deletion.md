# T8: `TestOperatorSequences` reported a deletion without a reason

**Found by** CI, once, in the seed whose retention is limited by size. The coordinator had been restored six seconds earlier,
and the test had not read the records for the last five.

**Cause.** It is probable, but not proven, because the log had neither the other records nor the reason for the deletion.
Retention orders matches by their ends, which a restored coordinator can date again. The test allows that, but it judged
deletions before it read the current ends. The failure did not recur in 48 runs of the unchanged test.

**Fix.** The test reads the current ends first. Its rule is unchanged, and a failure now prints every record.

**Rerun.** Of 160 simultaneous runs, 152 passed, none failed, and 8 had not finished after 55 s. They dated an end again 1,980 times.

**Cost.** None.
