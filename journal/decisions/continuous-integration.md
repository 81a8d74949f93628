# Real-time tests in CI

Status: current. Package: `.ci`.

## Problem

Frames expire after 2 s, so a test process that waits for a core fails checks that the product did not break. The fault
scenarios therefore accepted a run whose load generator fell behind, without checking `late`, `fast_frame_loss` or the
expectations. CI ran them only under the race detector, and in one run on 12 shared cores all five were invalid. CI could
pass without checking any deadline.

## Options

| Option | Result |
|---|---|
| Sequential tests, then all scenarios at once | 442 s for `e2e` under the race detector on 12 shared cores, which leaves no time for a second pass |
| Plain `t.Parallel` everywhere | Not tried. It starts one test per core, and a browser test runs about ten processes |
| `t.Parallel` with a core budget per test | 113 s, and 208 s under the race detector, on 32 shared cores. Chosen |

With `CI=true` and no race detector, an invalid run is repeated, and the test fails if four runs are invalid. A valid run
that fails is never repeated. In 42 scenario runs on 10 to 12 shared cores, one was repeated.

## Failures that looked like overload

Many concurrent copies of a test binary on a few cores reproduce in seconds what CI shows rarely.

- `TestViewers` had been changed to end on counts instead of after 5 s, on the guess that the machine was too slow. It
  still failed in 40 of 40 concurrent copies. Its fake relay queued 265,000 bytes at once, and `wsconn` closes a
  connection whose queue exceeds 256 KiB. With two frames fewer, 40 of 40 passed.
- A flooding viewer sometimes got a reset instead of `rate_limited`. This was a product bug: its next input exceeded the
  limit again, and the immediate reset discarded the unsent error. The relay now stops reading that connection.
- A fan-out test's fast viewer lost frames because the test performed ten TLS handshakes on the goroutine that reads for
  it. The relay was right to treat it as stalled.
- The leak test's relays and origins ended 0.7 to 0.8 MB above their starting heap, close to its 1 MiB limit. Heap
  profiles after 6,000 matches showed no product allocation site above 56 kB. The test had read the heap size after
  writing a profile, so it counted that garbage. It now reads the size directly after the collection.

At over ten runnable threads per core, coordinator and archive tests still fail, on the product's own timeouts for the
etcd quorum check and for sealing an epoch.

## Two cores

On 2 cores without root, the core budget ran the `e2e` tests one at a time, in 433 s of `go test`'s 600 s. Running all but the browser
tests in pairs took 375 s with four more tests, and every scenario was still valid. Other work shared the cores in both runs. A second
package was not tried: `go test` would run it beside the first, where no budget keeps a browser test alone.

A whole `go test ./...` with an empty build cache then passed on 2 cores in 552 s, of which `e2e` took 378 s.

## A default set of end-to-end tests

With about 90 real-time tests, `e2e` took 285 s on 14 shared cores, so two cores would exceed Go's timeout of 600 s. `go test ./...` now
runs nine of them, and CI runs all. On two cores without root and with a cold build cache, it took 373 s, of which `e2e` took 82. The cores
were shared during the second half.

With every package running at once under the race detector, a seal between nodes of one process took over a second, and failed its test.
That timeout was redundant, because its only caller has a shorter one. It was removed, and CI now tests one package per four cores.

## Packages beside the end-to-end tests

With eight packages at once under the race detector, eight archive and coordinator tests failed in one run, with timeouts of heartbeats and of etcd
in their logs. The simulation took 543 s in that run, and `e2e` 585 s. On a faster machine the same commit passed, with 335 s and 441 s. Runnable threads
waited for a core 20 to 37% of the time in the minute in which those packages overlapped, and rarely afterwards, so overload is the probable cause.

The other packages together take less time than `e2e`, so running two at a time beside it costs nothing. The simulation left the race pass, because
each of its clusters runs on one goroutine. It still runs in full in the first pass.

## Failures now and then

| Test | Cause | Fix |
|---|---|---|
| `TestBrowserReplayPages/Rewind`, in 6 of about 50 runs of six concurrent copies | The watch page updated its replay link four times a second. A click just after the jump to a new epoch rewound from the previous one | The link follows every frame |
| `TestBackupRestoresRecordsThatNoArchiveHolds`, under the race detector | It compared `stalled`, which becomes true 3 s after the restore | It compares the other fields |
| `TestRestoredScheduleGivesNoFinalAnswerAndSharesNoKey`, in 1 of 3 loaded runs under the race detector | A product bug. A restore stored the backup's archive nodes, but the coordinator listed them only after etcd's watch event. Until then it took the restored schedule for current | The cache applies a coordinator's own write of a node |
| `TestLiveMatchAdoptsArchiveNodesThatStartLater`, likewise | Its silent matches were interrupted after 5 s, before the archive nodes had started | Its abandon timeout is an hour |
| `TestFaultSchedules`, only on 32 cores | It ran 125 seeds per core, and seeds 2457 and 2986 found two bugs of the scheduler | Both are fixed, and CI runs 4,000 seeds on any machine |
| `TestRelayIssuesTicketsForAWatchedInterruptedMatch`, in 1 of 2 runs | Its viewer left at the interruption, so only a stale report kept the match in the snapshot | The viewer waits |
| `TestBrowsersReturnSoonAfterAnOutage`, in 1 of 3 runs | The test closed its server while the page was posting its report | The page posts first |
| `TestBrowserSite/Publish`, in 1 of 3 runs | It read the frame count before the page showed a number | It waits for one |
| The double tap of `TestBrowserSite`, from reading | Two taps formed one gesture only if the test sent them quickly | The events carry timestamps |

With five times the core budget, `network_faults` and `replay_faults` failed in runs that counted as valid: the nodes waited for a core
while the load generator kept up. With the normal budget, 40 of 40 runs of the network scenarios passed. CI had run the simulation, which
uses every core, beside `e2e`, whose budget also assumes every core. Each now runs alone. That is the probable cause of one earlier failure of
`network_faults`, whose output was not kept.

`network_weak_queues` also had three late frames, by at most 68 ms, on a short queue in one valid run at five times the budget.
