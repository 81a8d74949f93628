# Archive under power loss on separate machines

Status: findings. Package: `internal/archive/store`.

Killing a process keeps the page cache, so only a power loss tests the syncs. The unit tests simulate one with a file
system that drops unsynced writes. This run checked the real system calls.

## Method

Nine virtual machines with mutual TLS: three archive nodes and two origins (2 cores each), three coordinators (1 core),
and one machine that ran `tuvalo publish --ack-log MATCH.log` at 2.5 Mbit/s per match. A power loss killed a machine's
processes without closing their connections, and discarded the unsynced writes of its data directory. The logs were outside
that directory. Afterwards `go run ./experiments/verify-acks --coordinator URL *.log` compared them with replays by SHA-256.

The last power loss of each run includes the publishers. Otherwise their resending could hide a lost frame.

| Run | Matches | Acknowledged frames | Lost |
|---|---|---|---|
| Each archive node in turn, each origin in turn, all archive nodes, then all machines | 60 | 162,545 of 162,605 encoded | 0 |
| One archive disk limited to 3 MiB/s for 18 s, then all machines | 40 | 54,658 | 0 |
| Control, built without the segment syncs: all machines | 10 | 1,561 | 1,561 |

The control shows that the method can fail. It does not tear a 4 KiB block; `TestTornTailLosesOnlyTheTornRecord` covers that.

## Save latency during the second run

From `tuvalo_replicator_save_seconds`. A sync on these machines takes under 1 ms.

| Phase | Frames | Within 25 ms | Within 100 ms |
|---|---|---|---|
| No other work | 12,040 | 100% | 100% |
| Ten concurrent unpaced replays | 14,436 | 93.1% | 100% |
| One disk at 3 MiB/s, a quarter of its load | 12,044 | 99.7% | 100% |

## Segment format 2

The runs above used segment format 1. They were repeated at `28549cc` with the same method. The publishers' machine also ran the relay that served the replays.

| Run | Matches | Acknowledged frames | Lost |
|---|---|---|---|
| Each archive node in turn, each origin in turn, all archive nodes, then all machines | 40 | 96,804 | 0 |
| One archive disk limited to 3 MiB/s for 18 s, then all machines | 40 | 38,470 | 0, and still none of the first run's |
| Control, built without the sync of a commit: all machines | 10 | 2,010 | 2,010 |

The control's replays that were inspected answered `data_loss`, so the loss was reported as one.
