# One procedure for every change of a recording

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
