# The capacity of 1.0.0

Status: findings. Package: `internal/testing/bench/capacity`.

Model-written. Each series ran on its own otherwise idle virtual machine with 32 AMD EPYC cores, on a shared host. All runs used the scenario's own seed.
The wait is the time that the virtual CPUs waited for the host, summed over a run. [The manual](../../docs/performance.md#viewers-per-core) has the summary.

## The main job

These are alternating runs of `capacity --runs 1`, with the harness of `af524934` for both builds. `6194cdb` ran first, with `--ignore-late-frames`.

| Round | `6194cdb`: viewers per core; wait, s | `af524934` | Ratio | CPU time per viewer and frame at those counts, µs |
|---|---|---|---|---|
| 1 | 908; 27 | 1,078; 26 | 1.19 | 29.3, 20.1 |
| 2 | 932; 19 | 1,108 at a timeout of about 580 s; 12. 1,233 had failed once | 1.19 | 27.9, 19.2 |
| 3 | 1,068; 3 | 1,373 at a timeout of about 400 s; 21. 1,448 had failed once | 1.29 | 24.3, 16.2 |

The machine became faster during the series, for both builds. None of the new build's 21 trials had a late frame. Each of its nine failures had a p99 frame age of fast viewers above 100 ms.
Four also missed the phones' efficiency, and three others refused viewers. The manual's sizing without packet loss fell from 1,200 to 1,050.

[An earlier series](frame-age-tail.md#keyframe-bursts) gave 1.28 times, with two changes that were reverted since. The present ratio is no proof of what those were worth, because the machines differ.

## Against Nchan

These are three runs of `capacity --peer nchan --runs 1` at `2a6449c9`, without the final trials at half of Nchan's capacity. Each had a timeout of 600 s, and began at the results of the one before.

| Run | Wait, s | Tuvalo, viewers per core | Nchan |
|---|---|---|---|
| 1 | 3 | 1,850 | 1,050 at the timeout. 1,110 had failed once |
| 2 | 8 | 1,900 at the timeout. 1,950 had failed once | 945 |
| 3 | 3 | 1,800 | 995 |

Every failed trial of either system failed only on the p99 frame age. Tuvalo's was 100 to 125 ms, with cores that were only 75 to 85% busy, so its limit here is the tail of its batches rather than its CPU time.
Nchan's was 100 to 440 ms, at 85 to 92%. The CPU times per viewer and frame differ by a factor of two, so a shorter tail alone would not reach the target of 2.8.

## Other workloads

These ran at `ea160136`, in three rounds. The waits were 16, 22 and 14 s for the four trials of a round, and 10, 1 and 3 s for its `joins` and `c082f8c`.

- **Audio** of 48 kbit/s cost 3.8, 17 and 3.2% more CPU time than the silent trial beside it. The limit is 5%. In the second, the host withheld 0.8% of its time instead of 0.1%, and that trial also failed on frame age and freeze.
  All three failed on the phones' efficiency (0.746, 0.722 and 0.747), whose optimum ignores audio. The capacity with audio was not searched.
- **Without the filter,** a wrapper removed `TUVALO_PUBLIC_DEVICE`, and the other host settings stayed. That cost 14, 17 and 5% more CPU time. Two trials failed on the p99 frame age and the phones' efficiency, and one of them also on a freeze of 515 ms.
- **`lossy_audience`** had one trial of each size. With 650 viewers per core, relays refused viewers. With 575, only the wired p99 failed, by 2.4 ms. [An earlier trial](lossy-viewers.md#result) had passed with 625 on another machine.
  The two builds did not alternate, so a regression is neither shown nor excluded. The manual's sizing fell from 600 to 500.
- **`joins`** ended on the median first frame, which was 532 to 696 ms in the failed trials, against a limit of 500.

## The baseline

[`c082f8c`](baseline.md) has no capacity by today's `main_job`, because it fails at every size that was tried. Each row is one trial of the present harness, with late frames ignored.

| Viewers per provisioned core | CPU time per viewer and frame, µs | Fast viewers' p99 frame age, ms | Phones' efficiency (limit 0.77) |
|---|---|---|---|
| 300 | 45.0 | 22 | 0.761 |
| 600 | 36.5 | 58 | 0.757 |
| 800 | 29.7 | 72 | 0.761 |

Each trial also counted 36,630 `saved_frame_lost`. The count does not depend on the load, so the harness probably cannot read that version's replays. That was not traced.
Its fast viewers met their expectations at 800, and no larger size ran, so these trials give no ratio.
