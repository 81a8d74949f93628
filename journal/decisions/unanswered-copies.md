# An unanswered copy is unknown

Status: partly superseded by [the match index](match-index.md). Package: `internal/coordinator/replication`.

## Problem

A pause of 2.3 s of one archive node made the status count all 10,000 matches as under-replicated until the next audit. One query timed out,
and the audit then skipped that node and counted its copies as absent. The same reading made the removal of a node fail with a final error.

## Options

| Option | Result |
|---|---|
| Ask the node again for each page | Rejected. Every page then waits 2 s for a node that is cut off, and the first page is still wrong. |
| A separate count of unknown copies | Rejected. Every client of the status would have to add it to tell whether the cluster is healthy. |
| Repeat the query while the node is live, and otherwise report the whole result as unknown | Chosen. Three attempts outlast the 3.5 s after which a node is down. |

The copies of a node that is down still count as missing, because no replay can read them. `TestUnansweredCopyIsUnknown` covers all three cases, and the removal.

With 10,000 matches and real processes, two pauses of 2.3 s during an audit both left the count at 0.
