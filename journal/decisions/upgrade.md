# The upgrade procedures

Status: partly superseded by [one cluster version](cluster-version.md). Package: `internal/cluster/membership`.

## Problem

The manual's procedure asked for `tuvalo status` after each node, which showed every node as `unknown` until a coordinator of `8af61b8` was
replaced, and that was the last step. Mixing that release with newer nodes also needed code of its own: matches got no key while an old node
was live, and origins' reports without a key were completed.

## Decision

That code is deleted. A cluster of `8af61b8` stops for its upgrade, or passes through `3c65ee8`, and its data opens unchanged. From `3c65ee8` the upgrade
rolls, archive nodes first, because new relays and coordinators call endpoints that old archive nodes lack. That release's coordinators already report
each node's state, so the status is usable at every step.

The first run took a node as upgraded in under a second, sooner than an audit can finish, so the status probably still described the
previous process. The procedure therefore waits for the node's own `/readyz`, and then a second, before it reads the status.

## Runs

`experiments/upgrade/run.sh` ran once for each row at `9b5ff41`, on 8 cores of one machine, with 3 coordinators, 3 archive nodes, 2 origins and 3 relays.
The old program published 10 matches at 2.5 Mbit/s. In the rolling runs, 110 viewers of both versions waited for scheduled matches, and
after each node the old program published and replayed a new match, and replayed one from before the upgrade.

| From | Credentials | Acknowledged frames | Lost | Frames that viewers received | Missed |
|---|---|---|---|---|---|
| `3c65ee8`, rolling | Yes | 14,658 | 0 | 142,680 | 0 |
| `3c65ee8`, rolling | No | 14,265 | 0 | 138,750 | 0 |
| `8af61b8`, stopped | Yes | 1,638 | 0 | No viewers | |
| `8af61b8`, stopped | No | 1,639 | 0 | No viewers | |

Each node was ready after 1 to 4 s. The runs used signals instead of systemd, and had no browsers and no weak links. The path through `3c65ee8` was not run again.
