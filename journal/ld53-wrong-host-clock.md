# LD53: one host's wrong clock made retention delete new matches while another host was down

**Found by** an independent model tester, on the core.

**Symptom.** Three hosts ran ten nodes. The clock of one host, with four nodes, was 60 days fast, and another host was down. `--retention-age 720h` deleted
matches that were seconds old. If that clock was slow instead, the matches that ended meanwhile were deleted after its correction.

**Cause.** `getTimeBounds` took the majority of the live nodes, so a minority of all nodes could decide.

**Fix.** A node that is down counts as if it had the time that deletes least. One fast clock alone still dates no end, because that was [LD29](ld29-wrong-clock-reorders-retention.md).
Two slow clocks and a right one look the same as two right ones and a fast one, so the promise needs two running nodes with the right time.

**Test.** `TestNodesThatAreDownGiveWrongClocksNoMajority` fails without the fix. `wrong_host_clock_deletes_matches.py` passes with and without `--slow`.
`TestKnownBugLD53SlowClocksOutvoteTheOnlyCorrectOne` shows what remains.

**Cost.** While half of the listed nodes are down, one slow clock delays retention by age, and two fast ones date ends too late.
