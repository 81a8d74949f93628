# Slow origins and slow archive nodes

Status: current. Package: `internal/origin/replicator`.

## Problem

At the peak, saving fell up to 75 s behind on four origins' connections. Nothing moved, and no log, status or alert showed
it: a link counted as healthy for as long as receipts arrived. The selector took the nodes with the fewest matches, which
gave only 12 triples of 36 nodes, so a third of an origin's matches shared three connections.

| Scenario, on 8 cores | Saved before | p99 save latency before | Saved now | p99 now |
|---|---|---|---|---|
| `slow_origin` | 87% | 17.2 s | All | 1.4 s |
| `slow_archives` | 66% | 39.0 s | All | 2.6 s |

Moving the encoders repairs the first, and replacing replicas the second.

## What is slow

The origin judges each link, because only it sees both the path and the node's disk. These options were compared by
reasoning and in the model of `lag_test.go`, not in runs.

| Signal | Outcome |
|---|---|
| The age of a match's oldest unsaved frame | It names no node, and misses one slow node that the other two outrun |
| The age of the link's oldest unanswered frame | The paced backlog of an outage is old too, on a healthy link |
| That age, if it does not shrink | A reconnection resends match by match, so the age is a sawtooth |
| The time from a write to its verdict | It depends on the socket's buffer: 4 MB are 160 ms at 200 Mbit/s |
| Behind for 2 s, and fewer bytes answered than live frames added | Chosen |

Backfill is not counted as added, because it takes whatever the link carries. The first version compared the bytes over the
whole 2 s, and the model showed that a pause of 1.9 s then counted as slow. It now compares the last second.

A link that has lost its matches looks healthy, so it stays marked for a minute. Five minutes would place fewer matches on a node
that is still slow, but after a short disturbance of the whole cluster no standby would count as fast for longer than a publisher buffers.

## Which end is the cause

The end with the larger share of slow links. "An origin whose links are all slow" fails when its light links still keep up,
and "most of its links" blames the origins for two slow nodes of three. At first only links with a match counted. When the
matches of `slow_origin` ended, the healthy origin's links dropped out, and all three archive nodes were blamed. A link now
counts for a minute after its last match. Equal shares first blamed the archive node, which named three healthy nodes for 50 s when
both origins were slow. They now name both ends. Links become slow one after another, so the wrong end can be named for a second,
and the alert waits 30 s.

## Moving the encoder

Reporting a slow origin as `starved` would have needed no change of the clients. But an idle standby cannot know that it would
be slow too, and a slow origin takes no backfill, so a publisher could not tell "slow" from "saves nothing" and would
alternate. With a field of its own, a publisher tries each origin once until saving has caught up, and still leaves one that
saves nothing. The price is that all matches leave a slow origin, although half would be enough. If the other origin
cannot save them all either, some lag there while the first has room.

## Replacing a replica

The steps are those of a [decommissioning](archive-operations.md#moving-a-match). A copy is load that the fault did not
remove, so only matches whose saving lags move at once. A slow node hands over the others one at a time, and stops when it keeps
up. A match never returns to a node for speed, which rules out a loop.

Making the procedure automatic exposed three faults that an operator's watch had covered:

- **The crash of another voter during the copy** left one node that could deny. Replays stopped at the first gap, and the
  replacement could not reconcile, so saving stopped too. 4 of the 16 cases of
  `TestSavedFramesSurviveAnyCrashDuringAReplacement` failed. The replacement must answer only for its predecessor's votes, so that
  node's copy now suffices if neither has lost a record. Until the replacement has voted, the predecessor denies instead.
  The first version inferred that only from the predecessor's missing fence, which left a gap during the second copy. The replacement
  now says it too.
- **The old node stays in the cluster**, but was dropped from the record. A deletion missed its frames, and with an emptied
  disk it would have voted for an origin that still had the grant's replica set. It is now listed as retired. Keeping it as a holder
  would have made every later reconciliation depend on it.
- **A standby origin has the replica set of the grant**, and learned of a change only from the node that had left. It now also
  asks a coordinator while one of those nodes is slow or unavailable.

## Choosing nodes

2,000 matches on 24 origins and 36 archive nodes:

| Cost of a candidate | Triples in use | Most matches on a node, a pair of nodes, a connection |
|---|---|---|
| Its matches | 12 | 167, 167, about 28 |
| Its matches, plus those shared with the origin and the nodes chosen so far | 1,787 | 168, 10, 8 |
| The shared matches, and then its own. Chosen | 1,780 | 168, 10, 8 |

The sum would give a few empty nodes all new matches together, and two nodes that have just been slow are empty.

## The checker

It judged every acknowledgement by the match's final nodes, which both missed violations and invented them once nodes change.
Polling 2,000 records is too heavy, and a record is ahead of its origin by an unbounded time. Origins therefore report each
writer's nodes in the status that the harness already samples. Around a change, either set may excuse a frame.
