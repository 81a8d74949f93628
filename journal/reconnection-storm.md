# 8,000 viewers at once

No run of `resume_8000` lost a frame or caused a keyframe, but its worst freeze sits at the limit of 1 s.

| Version | Worst freeze, ms |
|---|---|
| Early commits, shared machine | 953, 1,418, 1,160, 1,100 |
| Later, with other work on about three cores | 1,126, 1,162, 1,580 |
| The load generator verifies each chain once and collects garbage less often; idle machine | 999, 1,025, 924 |
| The same, with two key exchanges per relay core instead of one (not kept) | 1,007, 1,146, 952 |

A profile showed the whole machine CPU-bound for 1.1 s: the load generator took 15 cores, and each relay 3.5 of its 6. The
third row is therefore a correction of the measurement, not a faster product. Viewers on other machines would settle it.
