# Measuring a cluster with a long history

Model-written. [`tuvalo-bench history`](../scenarios/README.md#history) has the method. All runs had three coordinators, three archive nodes that each hold every match, two origins, a relay and the clients on
four cores of a shared AMD EPYC host. All data was on tmpfs, so no figure includes a disk. Each window lasted 10 s.

## One million matches

Each figure is one run. The middle column has [the index and the surveys](match-index.md), but decodes every record at a start.

| | `8d31591` | Without stored entries |
|---|---|---|
| Saving pauses when two archive nodes restart, s | 1.52 | 0.56 |
| Healthy after an archive node's restart, s | Not measured | 4.0 |
| Healthy after a coordinator's restart, s | Not measured | 33 |
| Healthy after a cold start, s | Not measured | Over 37 |
| Idle archive node, cores | 0.55 | 0.01 |
| Idle coordinator, cores | 0.85 | Still loading |
| Start / end / replay ticket, p99 in ms | 4,316 / 2,294 / 2,245 | Still loading |
| Expiry, matches per second | Not measured | 173 |

The three archive nodes built their inventories in two minutes, at the same time and beside the coordinators' loads. That includes an interruption after 30 s.
