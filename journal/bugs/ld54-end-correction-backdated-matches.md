# LD54: the correction of future ends backdated right ones, and retention deleted those matches

**Found by** an independent model tester, on the core. It is a regression of the fix of LD29.

**Symptom.** One of three hosts, with the only coordinator, was 60 days slow, and another was down for 9 s. Once the clock was right again, `--retention-age 720h` deleted matches that were a minute old.

**Cause.** The slow clocks were a majority of the live nodes, so every end seemed to be in the future. The guard in `correctEnd` compares with the start, which the same slow coordinator had dated.

**Fix.** That of [LD53](ld53-wrong-host-clock.md), because `correctEnd` takes its time from `getTimeBounds`. It too needs two running nodes with the right time.

**Test.** The slow case of `TestNodesThatAreDownGiveWrongClocksNoMajority` (since deleted). `end_correction_deletes_matches.py` fails before that fix, and passes after it.

**Cost.** None beyond that of LD53.

**Outcome.** The [uptime counter](ld53-wrong-host-clock.md) has replaced this fix and its unit tests. Retention no longer reads the clocks of other nodes.
