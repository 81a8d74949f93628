# LD70: After a coordinator's restart, a minority of fast clocks made retention delete new matches

**Found by** an independent model tester, on the operator's tools.

**Symptom.** One host was down, and another, with four of nine nodes, had a clock that was 60 days fast. Once its coordinator had restarted,
`--retention-age 720h` deleted matches that were under a minute old.

**Cause.** The fix of [LD53](ld53-wrong-host-clock.md) counts the nodes that are down. A coordinator that restarts learns from etcd only of origins and archive nodes,
so it no longer counted the relays and coordinators of that host.

**Fix.** Nothing records a relay that is down, so while any known node is down, retention's time is at most that of the second earliest clock. It deletes nothing by age until the coordinator has
heard every running node. The coordinators of `--coordinators` that it has not heard count as down.

**Test.** `TestNodesThatACoordinatorHasNotHeardGiveWrongClocksNoMajority` (since deleted) failed before the fix. The tester's script passes with one coordinator and with three.

**Cost.** While a node is down, two slow clocks delay retention by age.

**What remains.** Clocks that are a majority without the forgotten relays still decide if they are slow, or if no other node is down. That is part of LD53. Dating ends by the second latest clock would
let two fast ones reorder retention by size, which was [LD29](ld29-wrong-clock-reorders-retention.md).

A first version used the second earliest clock also while all known nodes ran. That closes the case of fast clocks, but lets one host with a slow clock stop retention by age,
and it failed `TestRetentionByAgeIgnoresAMinorityOfClocks` (now `TestRetentionByAgeNeedsBothTheWallClockAndTheUptime`). Storing the relays in etcd would satisfy both, and was not tried. An independent model tester showed the remainder on real processes,
and `TestKnownBugLD53FastClocksOutvoteForgottenRelays` (now `TestRetentionByAgeNeedsBothTheWallClockAndTheUptime`) was expected to fail.
