# Archive operations: replacing nodes, match keys, damage and retention

Status: partly superseded by [ledgers](ledgers.md). Package: `internal/archive`.

## Problem

Four operator procedures lost saved frames, each because absence was read as proof. With the released binaries:

| Procedure | Result |
|---|---|
| Replace three nodes at `--repair-mib-s 1`, each after "repair backlog 0" | 31.8 of 60.5 MB remained |
| Restore a coordinator's old disk, and publish two IDs again while their nodes are down | One replay equalled neither match. An old tombstone deleted the other |
| Make one 4 KiB block unreadable | The scan stopped there, and the segment was unlinked |
| Set one archive node's clock ahead | It asked the coordinators to delete, and they did (read in the code) |

## Keys

A binary incarnation field would save 12 bytes per record, but needs a second record parser and a new index. Putting the
incarnation into the string that already named the match makes every format 1 record a valid format 2 record, with no
migration. A distinct Go type let the compiler find every table that was indexed by name, in origins and relays too.

A released coordinator or origin drops the unknown field, which would split a match during a rolling upgrade in any order.
Matches therefore get no incarnation while such a node is live. Eight matches, one after each node's upgrade, replayed whole.

## Moving a match

| Option | Outcome |
|---|---|
| Update the backlog sooner | Done, but it is no guard: a node cannot count a match that it has not listed yet |
| Move only ended matches | An endless match would block the command |
| Copy to a learner, then swap | Two more states, and the swap still races with votes in flight |
| Swap at once, and keep the old node as a *retiring* holder | Chosen |

The race: the old node and B vote for a frame after the new node has reconciled, and the new node and C then deny it. So the
replacement copies first, while the old node still votes, then stores the new replica set on all holders, which stops those
votes, and copies the rest. Because the nodes store the set with a version, a restored coordinator learns it from them.

The first procedure now takes 62 s per node and returns all 60,476,461 bytes. The old one is refused at the second node.
With 20,000 matches without frames and all nodes in one process on 6 cores, a removal's check took 10.7 s, and a
decommissioning 103 s, with 20 s between audits.

## Lost or never saved

A record of acknowledged sequences would lag behind the acknowledgements, and vanish with the disks that it describes.
Instead a gap counts as never saved only while nodes can deny it. Whoever finds that they no longer can, or finds a frame
unreadable, writes a loss record before trust is restored. That can call an unacknowledged frame lost, but only after
two disks are gone.

The first version missed frames that were damaged between a crash and the restart, because no index had known them. Treating all
damage at recovery as a loss would raise false alarms after a power loss, which may tear the last commit. The first separator
of each commit now differs, so damage before it is known to have been synced. [lost-records.md](lost-records.md) continues this.

## Retention

Votes by two archive nodes would tolerate a fast archive clock, but not a slow coordinator clock, which dates the end. The
median of all nodes' clocks does both. Sizes are summed per listed match, so orphaned or duplicated bytes delete nothing.

## Operator sequences

`TestOperatorSequences` runs a real coordinator, origin and archive nodes in one process. It led to three faults:

- A replacement's trust was tied to the latest version of the replica set, so a second removal revoked it, and intact
  matches were marked as lost (2 of 30 seeds). It is now tied to the version that added the node.
- An imported match without a stored end time ended at its start plus its video's duration. With a slow source, retention
  deleted it early (4 of 40 seeds).
- Found while reading for that one: a match under an alias kept the time of its import while it was still published.

Its check was wrong twice. An empty coordinator that hears no archive node starts matches that save nothing, and so have no replay.
A restored coordinator can give a new match two nodes that no longer exist. Removing those takes
`--accept-data-loss`, and `data_loss` is then a correct answer, provided that no acknowledged frame is missing.

Independent random draws were too weak: most removals hit a node that still counted as live, and an ID was rarely granted
twice. Each round is now a shuffled list with compound actions. Seeds that fail, of 12, with one fault put back:

| Fault | Independent draws | Shuffled rounds |
|---|---|---|
| No incarnations | 0 | 3 |
| No check before a removal | 1 | 8 |
| The latest clock instead of the median | 2 | 2 |
| No inventory | 5 | 5 |
| Retention by disk usage; a retiring node dropped at once; full trust after an import | 0 | 0 |

The last three need more coincidences than a sequence has, or stay within its loose bound on sizes. A directed test fails for each.
