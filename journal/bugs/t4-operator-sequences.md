# `TestOperatorSequences` missed reintroduced data-loss faults

A model found it by putting three earlier faults back, of which 12 seeds detected none.

**Cause.** Its random faults rarely hit while the copies of a match differed, and it never lost two disks.

**Fix.** Each seed also runs seven disk faults in random order, each on a match of its own, and checks all earlier matches after every step.
A replay that omits a confirmed frame always fails the test. So does `data_loss`, unless two disks of that match were lost. The earlier sequences keep their actions.

| Fault that was put back | Seeds that failed, of 4 | Symptom |
|---|---|---|
| A start skips a segment that it cannot sync | 4 | `data_loss` for intact frames |
| A seal ignores a lost tail | 4 | Omitted frames |
| One frame stands for a lost tail | 4 | Omitted frames |
| An empty disk trusts an imported match | 4 | Omitted frames |
| Full trust after an import | 4 | Omitted frames |
| A seal states no sequence | 4 | One complete copy is `unavailable` |
| A predecessor is forgotten when it fills a vacancy | 4 | `data_loss` without a missing frame |
| A retiring node is dropped at once | 1 | A refused removal |

Retention by disk usage was not tried again; a directed test covers it. The new sequences found a panic in the unreleased check for absent segments,
which `TestNodeStartsWithoutASegmentAndCopiesItsFrames` now covers.

**Cost.** Four more in-process clusters run beside the earlier four, for about 45 s.
