# One procedure for every change of a recording

Status: current. Package: `internal/coordinator`.

## Problem

Coordinators sealed epochs at a grant, sealed gaps at an End and in the audit, planned replacements with inherited votes, cancelled those, and adopted
archive nodes. Each path had its own reading of the nodes' answers, and WA39, WA121, WA200, WA201, HG35 and HG61 came from their differences.
[Ledgers](ledgers.md) reduce them to open, fence, copy and decide. This entry is about how coordinators run that.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who takes a step | The first live coordinator at once, and each further one 1.5 s later | All at once triples the requests, and two of three writes conflict. A lease in etcd adds a failure mode, although the compare-and-swap already makes steps safe. |
| How 2,000 matches share requests | One goroutine for each step, with a queue for each node that combines whatever waits | Passes over all matches are simpler to batch, but one paused node or one slow copy then delays every match. |
| What a step remembers | Nothing. It reads one revision, and is cancelled when that changes | A stored proposal needs its own recovery after a crash. |
| Which heartbeat can replace a voter | Only one that arrived after the coordinator learned of the ledger | With any recent heartbeat, a coordinator that still holds the dead process's report would reopen a ledger for it. |
| A match that starts in an archive outage | Named nodes without a ledger, which are exchanged for heard ones | Without nodes, an origin confirms an End at once, and the encoder's unsaved frames would be dropped. |
| A new epoch while fewer than two processes are heard | It keeps the old epoch's closing ledger | One closing ledger for each epoch lets an encoder in a crash loop grow the record and its grant without bound. |
| A takeover that fails after its fence | The epoch reopens if its encoder returns | A seal was permanent, so a failed request could stop an encoder that was only paused. |
| A forced end | The finished record goes to two nodes before etcd | With etcd first, a repeated request would succeed although no node knows the end. |

A decision always needs answers from two nodes of the last ledger, even if it has no frame. Otherwise a rolled-back etcd that has lost all ledgers of a match
could decide that the recording is empty.

The driver leaves a match alone for 2.1 s after a takeover has closed its epoch. Its own decision would make that request's write conflict.

## Runs

Each ran once on four shared cores, unless it says otherwise.

| Case | Result |
|---|---|
| One archive node restarts with 2,000 live matches without video, all nodes in one process | All have their new ledger 2.2 s after the node is ready, and their decision after 3.7 and 4.4 s (two runs). |
| 10,000 finished matches of `6194cdb` | The cluster is healthy after 13 s, and decides them in the background. |
| `scenarios/slow_archives.yaml` | All 70,826 frames are saved and replayed, with a p99 save latency of 2.2 s. |
| Three seeds of 150 s of random operator procedures, each with a crash or a pause | No violation in 55,069 saved frames. |

## Mistakes

- **A start without a ledger passed for old data.** An origin whose match had no ledger yet still sent the start of its epoch. Readers found records
  without a ledger, took them for segment format 2, and reported a lost tail. `TestOperatorSequences` found it on all four seeds. Nodes no longer store such a start.
- **Any loss blocked the removal of a node.** A match whose loss was decided long ago made `remove-node` ask for consent to a loss. The check now counts only a loss that the removal adds.
- **A final decision could leave a ledger open.** A restored coordinator can open one before it learns of the decision, and its nodes could then never retire. This was found by reading.
