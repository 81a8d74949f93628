# An independent check of release 1.0.0

Status: findings. Package: `audit`.

A model that had written none of the product listed the promises of the requirements and the manual, and extended [the audit](../../audit/README.md) to those that it lacked.
It wrote the new clients and checks from the manual, and read the source only to find causes. It also proposed the fixes of HG130 and WA207.

## Promises and method

The audit's README has a row for each of the 36 checks. Thirteen are new: sound, timed events, undeclared tracks, the spectator delay, revocation, RTMP, unchanging files, deletion,
lists, webhooks, retention, backup and the move to the bucket. The checks of bytes, references, order and age now also cover three layers, B-frames and delayed matches.
`go test ./audit/...` gives each check forged records that it must refuse.

The new scenarios are `features`, `catalog` and `bucket`. In `bucket`, SeaweedFS is paused, isolated and killed twice behind a link of 6 Mbit/s, while nodes fail at random. A recording of 24 MB
is uploaded in parts and replayed slowly, so that faults interrupt both. At the end, every node loses its disk, and the bucket alone must serve each remaining match and no deleted one.

## Findings

| ID | Finding | Seen in | State |
|---|---|---|---|
| [HG130](../bugs/hg130-unconfirmed-record-of-a-moved-match.md) | Two recordings in the bucket stayed `unavailable` for good, in a healthy cluster | `bucket`, seed 7 | Fixed |
| [WA205](../bugs/wa205-rebuilt-broadcast-lacks-title.md) | A match that started as the coordinators lost their data lost its title | `bucket`, seed 3 | Fixed. A description can still lack it until the first import, which took up to 5 s |
| [WA207](../bugs/wa207-deleted-match-after-a-rollback.md) | After a rollback of all coordinators, a deleted match was described as ended for about a second | `catalog`, seed 1 | Fixed |
| [WA206](../bugs/wa206-uptime-of-a-lost-etcd.md) | After a loss of the coordinators' data, retention in the bucket was late by up to its age | `bucket` | Fixed |
| None | Without credentials, `tuvalo restore` failed within a second of the coordinators' start, in 5 of 5 runs | The upgrade | Fixed: 9 of 9 runs succeed |
| None | After an end request, End names sequence 0 of a further epoch | `features` | The protocol now says so |
| [BP86](../bugs/bp86-delayed-frames-from-the-archive.md) | Fast viewers of a delayed match got frames 2.12 s after their release was due | `random`, seed 7 | Open |
| BP2 | Slow viewers that ignore Deadline got frames at up to 3.2 s just after a failover. One frame of 2.04 s had no Deadline | `random` and `relays`, seeds 1 and 7 | Open |

No run lost a saved frame, changed a byte, sent an undecodable frame, released a delayed frame or end early, or replayed a deleted match.

## Results

All runs shared one machine with other work, on commits from `840b0266` to `9287031c`. The one run of all 15 scenarios was on `33e91b74` with seed 1:
463 faults, 931 encoders, 2,210 viewers, 6,770 replays and 3.9 million frames. Its only violation was WA207. It saturated its 18 cores, so 3,660 timing cases were invalid.

| Scenario | Seeds of further runs | Result beyond the findings |
|---|---|---|
| `bucket` | 1, 3, 4, 5, 7, 8, 11, 12, 13 | No violation |
| `catalog` | 1, 2, 5, 7, 8, 12 | No violation |
| `random` | 1, 2, 7 | No violation |
| `features` | 1, 6, 7 | No violation, and one invalid case |
| `live` | 6 | No violation and no stall |
| `live`, `relays`, `origins`, `joins`, on `9287031c` | 1 | The host withheld about ten cores, so the timing is invalid. `live` had 8 violations: late ends, and a recovery of over 40 s. They were not analysed |

After the last change of code, all 15 scenarios ran once more with seed 1, alone on 32 cores: 464 faults, 907 encoders, 2,171 viewers, 6,774 replays and 4.5 million frames.
Four timing cases were invalid, and the three upgrades passed. **33 of the 36 checks passed, and the three on frame age failed:**

| Scenario | Late frames | Cause |
|---|---|---|
| `random` | 271. The examples are all of the delayed match, at up to 2.4 s | BP86, by the fault log: one origin was congested and the other paused when they were captured |
| `relays` | 2, at up to 2.12 s, each with a Deadline | BP2, which the product's clients avoid |
| `features` | 2, at 2.01 and 2.02 s, for a reader of 180 kbit/s. One had no Deadline | Not traced |

## The upgrade

`experiments/upgrade/run.sh` lets release 0.5.0 write finished, interrupted, kept, deleted, scheduled and live matches, one with two epochs, and a backup that predates a deletion. After the documented
upgrade, both programs must replay the same bytes, the descriptions must be equal, and an old signed URL must work. The old program then schedules, publishes, watches, ends, replays, keeps, deletes,
backs up, restores, drains and removes. Last, all coordinators are wiped, the old backup is restored, and the checks are repeated.

It passed with credentials, without them after the fix of `tuvalo restore`, and once with an object store, to which the old recordings moved. A rolling upgrade from `840b0266` missed none of 23,076 live frames.
Four further runs, on saturated or stalling cores, timed out because nodes were shown as `slow`. The script now sets `--stalling-percent 0`.

## Mistakes of the checker

- It required `match.saved` for a match whose only copy of unsaved frames was corrupted. The fault model permits that `data_loss`.
- It took frames from a relay that had been cut off for a broken revocation, and `unknown_match` for a failure of a repeated deletion after the loss of etcd.
- It compared the two [documented forms](../../docs/replay.md#requests) of `recording.webm`, after the seekable one was added. A coordinator that has not learned of the end signs a URL for the stream.
- It compared the silence at the start of an export with the input.
- When a stall of the host let the second encoder of `live` take over, nobody published that epoch, and 53 violations followed. It now publishes.

## Not covered

See [the README](../../audit/README.md#not-checked). Most important are power loss, Amazon S3, faults of an ingest node, browsers, long round trips and thousands of viewers.
`tuvalo decommission` of the old program and the upgrade from releases before 0.5.0 were not run.
