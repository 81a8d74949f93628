# An End that no coordinator has heard of

Status: partly superseded by [ledgers](ledgers.md). Package: `internal/coordinator`.

## Problem

Running matches need no coordinator, so an origin confirms an End once two archive nodes hold its marker. If the origin
then restarts, etcd still says that the match is live. The [audit](audit.md) got tickets for 120 s or more (F6, F8), and a
further epoch when the coordinators were also cut off from the archive (F7).

## Refusing the epoch

| Option | Outcome |
|---|---|
| Confirm an End only once etcd holds it | Used only for matches without archive nodes. Otherwise a publisher could not finish during a coordinator outage |
| Grant no epoch without an archive quorum | Not built. An archive outage would stop every match whose encoder restarts |
| Write each End to the origin's disk | Not built. Origins would need disks, and an empty one would give the wrong answer again |
| Ask the origins, and trust only a process that would remember an End | Chosen, as the alternative to the archive's seal |

A process would remember if a coordinator heard it before the grant. That alone fails after a rolling restart, so a process
also counts if the epoch's encoder connected to it: an encoder that had its confirmation would not have. Neither covers an
unreachable origin. To its standby, an encoder that ended and one that crashed look the same.

Reading the code for F7 found three more ways to the same wrong answer:

- Origins were fenced after the commit, so a paused encoder could get a confirmation between the probe and the fence. The
  proof by origins fences first, and an origin accepts an End under the mutex that the fence takes.
- Two restarted archive nodes counted as a seal, although one may be a restored snapshot without the marker. The seal now
  needs what a replay needs to deny a frame. After a power loss of all nodes, a match's encoder can therefore restart only
  once its third archive node is back or replaced.
- An origin stopped reporting an End after 60 attempts. It now continues until a coordinator answers.

## Stopping the tickets

| Option | Outcome |
|---|---|
| Ask the archive on each ticket request | Not built. It puts the archive on the join path |
| Archive nodes report their markers | Not built. After a restart they would find them only in the sweep over all history |
| Coordinators poll for live matches without a reported encoder | Chosen. The set is normally almost empty, and a request covers 1,000 matches |

A coordinator without a quorum does not act on a marker. Its cached epoch may have been replaced, and the third node can
hold an unconfirmed marker of a replaced epoch.

## A fence that the origin forgot

With the proof by origins, only their memory holds the fence. `TestReplacedEncoderGetsNoEndConfirmation` grants epoch 2 during an
archive outage, lets the origin forget the match, restores the archive and stops the coordinator. The encoder of epoch 1 then
got the echo of its End in both cases: after a restart of the origin, and after the match had been unused for 10 s. Now it gets
`encoder_replaced` in both.

| Option | Outcome |
|---|---|
| Repeat the archive's seal in the background | Not built. The coordinator is down in exactly this case |
| Look up the epoch on every connection | Not built. A cached answer can be old, and a read can fall between a grant's fence and its commit |
| Keep fences for the life of the process; a process that the grant does not name asks a quorum, which rewrites the record | Chosen. The write makes a grant in progress start again |

A restarted origin costs one etcd write per live match. If it has reached no quorum since its restart, an End there waits for one.
