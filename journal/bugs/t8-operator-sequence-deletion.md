# T8: `TestOperatorSequences` reported a deletion without a reason

**Found by** CI, once, in the seed whose retention is limited by size. The coordinator had been restored six seconds earlier,
and the test had not read the records for the last five.

**Cause.** The log had neither the other records nor the reason for the deletion, and the failure did not recur in 48 runs. A directed sequence
gave the same verdict every time, and not without its restore: a restored coordinator [dates an interrupted match again](ld28-restored-end-reorders-retention.md),
so retention deletes a newer one. That fits the restore in the log. [One wrong clock](ld29-wrong-clock-reorders-retention.md) gives this verdict too, and the log cannot exclude it.

**Fix.** The test orders matches by the later end of the record and the manifests, as retention does. It judges a deletion by the ends that it
had read before, except that it accepts a new end if a restore preceded the deletion. That exception is LD28's symptom. A failure prints
retention's log line, the times of the restores, and each match's ends and bytes on each node.

**Cost.** None.

## An End that replaces an interruption

Once a match with an alias kept saving, seed 2 failed in 6 of 48 runs. The test had read such a match as interrupted, and its End was recorded over a second later, after another match's. Retention rightly deleted that other
match first, and the test still ordered the two by the interruption. It now takes the End's time if that preceded the deletion. A finished match whose end moves is judged as before. Seed 2 then passed 24 of 24 runs.
