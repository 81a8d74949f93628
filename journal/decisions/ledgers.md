# Ledgers, and one decision on each recording

Status: current. Package: `internal/archive`.

Model-written. The rules are in `internal/cluster/{ledger,decision}.go` and `internal/archive/nodeapi/{proof,decision}.go`, and the model in
`internal/testing/ledgermodel`. The parts have their own entries: [the archive node](ledger-storage.md), [the coordinator's procedure](ledger-procedure.md),
[the match record](match-record.md) and [origins and relays](ledger-readers.md).

## The problem

On `6194cdb`, 40 open bugs lost data or gave a wrong answer, and patches had stopped removing them: WA99, WA121, WA162 and HG61 each had a failed attempt.
Thirteen had one of two causes.

- **Nothing decided what a recording contains.** Each reader derived it again from the nodes that answered. Seals only subtracted, repair ignored them, and two coordinators could write different ones.
- **A vote belonged to a node ID,** which outlives its process and its disk. Trust levels, disk claims and predecessors all tried to pass old votes to a new process.
  A restarted node had to list every match that it had ever stored before it voted, which stopped saving for 266 s at a million matches.

## Options

| Option | Why not |
|---|---|
| More patches | See above. A Paxos round on the seal's limits left the simpler case of WA121 open |
| A decision on top of the trust levels | It leaves WA162, LD18, HG35, HG61, HG71 and the listing at a start, and deletes little. It was the fallback, and was not built |
| **Ledgers whose voters are processes, as in BookKeeper** | Chosen |

One procedure now handles a new epoch, a restart, a new disk, a replacement, an adoption, a final gap, an interruption and an End. It costs availability in two
places: a playlist stops at a gap until coordinators have decided it, and an encoder that returns to an interrupted match needs coordinators before it saves again.

## Choices within the design

**The decision is in the record, not behind a hash.** The first design stored the decision on two nodes and its SHA-256 in etcd, to keep 50,000 gaps out of etcd. That adds a
round of syncs, proposals that a node must keep apart from decisions, and a state in which the hash exists and no disk has the decision. With ranges written as differences, the worst
decision has 600,087 bytes (`TestDecisionWithMostGapsFitsInEtcd`), so etcd takes even that twice in one transaction. Backups then hold decisions too.

**Ledger sets merge by union.** The first design let a node accept one successor per ledger, so that a rolled-back etcd could not activate a second. But two successors can each reach one node, and then
neither ever activates. With a total order of ledger IDs, the second is only one more ledger to fence and decide.

**An end needs a successor too.** A *closing* ledger has nodes but no voters. It gives an End, an interruption and a takeover the same fence as a restart, and a failed takeover
no longer shuts the old encoder out, because another ledger of its epoch can follow.

**A node that was not heard gets a slot without a process.** It has cast no vote, so any disk of it counts as original. Counting it as an *answer* was tried on paper, and is wrong: with the voters A and B, the proofs
{A} and {B} would not overlap, and a relay that reaches only B would miss the successor.

**All tracks share an epoch's sequences,** so a decision has no ranges per track. [Sound](track-sequences.md) has that comparison.

## Cost in latency and availability

Saving needs no coordinator and no further round trip. `main_job` ran three times on each commit, alternately, on 32 cores of a shared host. All six runs were valid, met every expectation, and saved every frame.

| In the order of the runs | `6194cdb` | With ledgers and tracks |
|---|---|---|
| Save latency p99, ms | 14.6, 14.6, 21.3 | 14.2, 15.8, 14.5 |
| Archive nodes, CPU seconds | 58.1, 53.3, 56.5 | 52.4, 55.8, 56.3 |
| Origins, CPU seconds | 44.6, 44.5, 46.7 | 42.9, 45.7, 46.9 |
| Coordinator, CPU seconds | 3.8, 3.7, 4.3 | 4.1, 4.4, 4.5 |
| Relays, CPU seconds | 159.7, 160.5, 172.4 | 150.9, 165.6, 168.8 |
| Time that the virtual CPUs waited for the host, s | 25, 6, 326 | 2, 49, 17 |

`experiments/ledger-costs` measures availability. It runs three coordinators, three archive nodes, two origins, two relays and 20 encoders at 2,500 kbit/s on loopback, all from the given program:

```sh
go run ./experiments/ledger-costs PATH/TO/tuvalo
```

It ran three times on each commit, alternately, on 32 cores of a shared host. A pause is a match's longest interval between two `Saved` messages in the 7 s after the event, so it is at least the frame interval.
Each entry is the median / the worst of the 20 matches, in ms.

| In the order of the runs | `6194cdb` | With ledgers and tracks |
|---|---|---|
| Pause without a fault | 121 / 153, 40 / 42, 41 / 46 | 40 / 42, 40 / 46, 41 / 43 |
| Pause at a SIGKILL of one archive node | 40 / 42, 40 / 42, 40 / 42 | 40 / 42, 43 / 47, 40 / 42 |
| Pause at its restart, 7 s later | 42 / 53, 40 / 45, 39 / 42 | 41 / 45, 44 / 53, 41 / 47 |
| Pause at a SIGKILL and immediate restart of the other two | 234 / 256, 229 / 252, 243 / 259 | 382 / 417, 442 / 452, 376 / 402 |
| From the encoder's exit after its End to `#EXT-X-ENDLIST`, after those faults | 28 / 50, 20 / 27, 32 / 42 | 127 / 141, 144 / 160, 43 / 144 |
| From a SIGKILL of the encoder to the first saved frame of a new one, started at once | 133 / 157, 149 / 200, 139 / 163 | 151 / 181, 198 / 234, 143 / 161 |
| From the new encoder's exit to `#EXT-X-ENDLIST` | 26 / 39, 33 / 47, 27 / 38 | 130 / 135, 134 / 150, 122 / 133 |
| Frames published, all of them saved | 18,644, 18,628, 18,860 | 18,614, 18,665, 18,584 |
| Time that the virtual CPUs waited for the host, s | 1.0, 2.5, 16.2 | 0.9, 16.3, 0.2 |

The loss or restart of one node pauses neither version. With ledgers, a restart of two pauses saving about 150 ms longer, and a playlist ends about 100 ms later. A new encoder's median is 12 ms later, and the ranges overlap.
The frame counts omit the killed encoders. The runs have a small archive, no network delay and healthy coordinators, and the new encoder starts before the match counts as interrupted.

## The model

`go test ./internal/testing/ledgermodel -exhaustive -timeout 1h -v` enumerates every state for one frame ID, with unbounded restarts and any order of messages. It needs about 20 GB.
Without the flag, it runs the searches that take seconds. It checks that no decision omits or alters a frame that was saved or listed, that no replay succeeds without a saved frame, and that one fault gives no `data_loss`.

| Nodes, ledgers | Faults and variant | States without a violation |
|---|---|---|
| 3, 2 | A wipe or an undetected rollback | 76,461 |
| 3, 2 | The same, with fences in memory | 372,934 |
| 3, 2 | The same, for an End that any two unfenced processes hold (decisions only) | 50,482 |
| 3, 2 | The same, with two payloads (decisions only) | 745,380 |
| 3, 2 | The same, for frames that two voters held at their fence (decisions only) | 152,915 |
| 3, 2 | Two wipes | 192,994 |
| 3, 2 | A second process on an empty disk | 270,730 |
| 3, 2 | A second process on an undetected copy (decisions only) | 507,475 |
| 3, 3 | A wipe or a rollback | 3,434,863 |
| 3, 3 | etcd returns to the first ledger | 6,960,170 |
| 4, 2 | A wipe or a rollback, with fences in memory | 19,070,469 |
| 4, 2 | A wipe or a rollback, for an End (decisions only) | 1,449,489 |
| 4, 2 | A wipe or a rollback, with two payloads (decisions only) | 36,384,374 |
| 4, 3 | etcd loses one given replacement, without restarts (decisions only) | 2,562,437 |

Removing any of eleven rules gives a counterexample. Two limits remain, and are in the [fault model](../../docs/guarantees.md#fault-model): two undetected rollbacks omit a saved frame, and a second process on a copied disk allows one stale read.
The model omits migration, resumption, closing ledgers and liveness. A search of three ledgers on four nodes with a free choice of members did not finish in 100 s, and was narrowed to the last row.

## Wrong guesses

- **The floor belonged to the set of ledgers.** After a rollback of etcd, a new ledger with a floor can sort before a lost one that has saved frames below that floor. The decision on the first ledger then made
  those frames a final gap. Each ledger now has its own floor, and a decision is final only up to that of its successor. The mutation `floor-of-set` shows it in 14 steps.
- **A fence in memory seemed safe by itself,** because a restart ends the vote. But the restarted node also forgets the successor, and with one wiped disk a relay then gets a proof from three nodes that know nothing.
- **An End on any two nodes seemed final.** A fenced node that is wiped can receive the End afterwards. One rule closes both cases: a process counts in no proof until it has merged the coordinators' records of its unfinished matches.
- **The model's first violation under a rollback of etcd was the model's.** It let votes from before an origin learned a ledger count afterwards. An origin voids them, so that rule is needed too.
