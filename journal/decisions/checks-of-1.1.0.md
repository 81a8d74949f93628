# The checks of 1.1.0

Status: current.

## Independent testers

Three independent model testers searched 1.0.0 and found 31 bugs. Five more then tried to break the fixes, and five others the corrections.
Together, those two rounds found regressions in every area: the relay's capacity, the delay, the bucket, the archive, the inputs and the player. Each is in the entry of the bug whose fix caused it.

- These changes were undone, because they caused worse bugs: the fixes of HG155 with uneven disks, LD321 and HG367.
- These regressions stay, because the bug that their fix removed was worse: BP340, BP342 to BP344, HG367 and HG368.
- The last round had 5 to 10 minutes for each area instead of 30.
- No tester has seen the last changes: `IsInterruptionSettled`, the archive check before an end with a `publish` token, the first list of revocations, the threshold of motion, and the last three corrections of the player.
- The testers read many fixes without running them, among them HG162 and those of the pages.

An independent model reviewer read the changed tests, and found five that had become weaker. They were restored. The testers of the last round read the later changes to tests, and one more assertion was restored.

Behind an inferred policer, a relay sheds a surplus viewer whose own connection loses over 5% of its packets, even while its frames are on time.

## Scenarios

Each row is one run on one machine of 32 cores. None compares two releases, so the cost of the fixes in capacity is not measured.

| Scenario | Commit | Withheld CPU time | Result |
|---|---|---|---|
| `main_job` with 4,000 viewers | `b44f571e` | 0.4% | Passed. The fast viewers' p99 frame age was 81 ms |
| | `3a2686a1` | 7% | Failed with 295 violations. By mistake, two other test clusters ran on the cores of two relays |
| | `3a2686a1` | 11% | Passed, with 86 ms |
| `slow_hosts` | `b44f571e` | 0.4% | Passed. The longest freeze was 711 ms |
| | `3a2686a1` | 7.6% | Passed, with 527 ms |

[HG162](../bugs/hg162-placement-overloads-steady-hosts.md) has the results of `many_stalling_hosts`. The peak and the audit did not run.

A rolling upgrade of all roles from 1.0.0, during a match without a delay, cost a viewer no frame in two runs, nor did one from `840b0266`.

## CI

The first clean run failed twice in one test, which is in [T50](../bugs/t50-saved-names-no-nodes.md). The second passed on `3a2686a1`. The third failed once, which is [T52](../bugs/t52-etcd-answers-for-a-moved-match.md), and was stopped. No whole run has passed after `3a2686a1`; only tests and docs have changed since.
Several new tests of the coordinator had only about 10 contended repetitions when they landed, and 50 later.
