# Baseline

Status: findings. Package: `internal/stream/fanout`.

The baseline is commit `c082f8c`, the first on which `scenarios/mixed_audience.yaml` passed. The parts were built
side by side, so it already has failover, the archive, security and the first fan-out optimizations. Later versions
therefore gain less over it than they would over a plain first version.

One run (seed 1) on a shared 32-core AMD EPYC virtual machine: 6,000 viewers on six relays with two pinned cores each.

| Figure | Value |
|---|---|
| Violations | None |
| Relay CPU per viewer-frame, with ingest and handshakes, at about a fifth of capacity | 36.2 µs (217 s for 5,986,908 frames) |
| Relay RSS per viewer, including the process's fixed memory and its rings | 79 KiB (77 to 81 MiB for about 1,030 viewers) |
| Kernel socket memory per viewer | 11 KiB |
| Fast viewers' frame age, p50 / p99 | 3.4 / 14.9 ms on the headline match, 2.2 / 12.8 ms on the others |
| Weak viewers' frame rate | 14.5 to 14.8 per second |

Two of its tests were unreliable and were fixed later: `TestViewers` failed 3 of 6 runs, and one test needed `sh` on the path.

The runs before it failed only on `late`, with 1 to 181 frames, or on a saturated machine.
[weak-link-policy.md](weak-link-policy.md) has the cause, and [docs/performance.md](../../docs/performance.md) compares capacity.
