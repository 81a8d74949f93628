# Answers of a coordinator without a quorum

Status: current. Package: `internal/coordinator`.

Model-written. The cases come from [recorded histories](ledger-record-check.md).

## Problem

A coordinator that was cut from its peers answered lists, descriptions and tickets from its cache, and nothing in the answer said so. In seed 7103 it described a resumed match as
interrupted. In seed 7101, seven viewers learned of an end 9 to 21 s late, for three reasons:

| Viewers | Cause | Outcome |
|---|---|---|
| Two waited for a schedule that was cancelled | Their relay told them at once. A waiting viewer then asks for a ticket, and stops only at a refusal. Each asked the coordinator that had last answered it, which had no quorum and kept issuing tickets for the schedule. Five rounds, with a doubling backoff, took 15 and 16 s | Fixed |
| One joined a match that had ended just before all coordinators stopped | This is [HG69](../bugs/hg69-late-viewer-without-coordinators.md) | Still a known issue |
| Four were the load's own clients | A ticket request to an isolated coordinator blocked for 10 s, because they ask only one. They had the End within 0.4 s of their subscription | No fault of the service |

The history has no ticket requests of Go clients. The first cause follows from their five connections each, the coordinator's other answers in that time, and the code.

## Decision

An answer is `stale` unless a linearizable read that began in the last 1.5 s has confirmed the cache. `HasQuorum` was too late for that: it waits for a timeout of 2.5 s, and stays true
during a pause of the process. A description is also stale while two archive nodes may know a later record. The cache no longer gives an interruption to anyone, because relays end viewers at one.
Lists and tickets were at first marked only without a quorum. In seeds 5688943 and 5692473, they showed started matches as scheduled during a restore. They are now stale too while two archive nodes are uncompared, also at relays
(`TestListsAreStaleUntilEnoughArchiveNodesAreCompared`). A coordinator's stale answer has the header `Tuvalo-Stale`, after which the Go client, the browser client and a forwarding relay ask another coordinator first.

| Option, compared by reasoning | Why not |
|---|---|
| Answer `unavailable` | Listing and joining live matches are promised without a quorum |
| Ask the other coordinators before the call returns | While two are silent, each join would wait for them, and every ticket would cost three requests |
| A linearizable read for each ticket and list | A crowd would reach etcd |

`TestCoordinatorWithoutAQuorumMarksItsAnswersAsStale`, `TestRequestAfterAStaleAnswerGoesToAnotherServer` and its counterpart in `api.test.js` fail without the change.

## Cost

While the only reachable coordinator has no quorum and the others are silent, each request after a stale answer first waits 1 s for each of them. Joins at relays do not.
