# Budgets that follow the memory limit

Status: current. Package: `internal/node`.

## Problem

Without an archive quorum an origin buffered up to 5 GiB, whatever memory it had. The garbage collector's default doubles that.

## Options

| Option | Outcome |
|---|---|
| A smaller constant | Not built. It is too large for a container or too small for a large machine |
| Spill to disk | Not built. Origins have no disk, and every publisher already holds its unsaved frames |
| Shares of the real limit, with Go's memory limit at 80% of it. Chosen | Below |

`automemlimit` reads cgroup v1 and v2. Go already derives `GOMAXPROCS` from the quota and the affinity.

## Measurement

24 matches of 8 Mbit/s for 45 s, with all archive nodes paused for 35 s. The origin ran under `prlimit --data` of 768 MiB, with
`GOMEMLIMIT=640MiB`. A cgroup limit was not measured. One run each:

| Origin | Peak RSS | Viewer | Saved per match |
|---|---|---|---|
| 8af61b8 | Died with `cannot allocate memory` | 0 fps afterwards | About 75 of 1,350 frames |
| With budgets and [backfill](encoder-uplinks.md) | 546 MiB | 30 fps throughout | All |

The budget alone keeps the origin alive. Backfill is what saves the frames for which it had no room.
