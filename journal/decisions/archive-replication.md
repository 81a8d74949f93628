# Archive replication: what a node may vote on and deny

Status: partly superseded by [ledgers](ledgers.md). Package: `internal/archive`.

These decisions were made by counterexample, not by measurement. Each has a test in `internal/archive`.

## Trust is per match

A node with an empty disk must not vote until it has caught up. With one flag per node, a new disk would save nothing
until terabytes were copied, and nothing at all while one peer is down. Instead the node lists its matches once after
each start and lowers the trust of those. A match that is absent from the list began later, so the node has lost nothing of it.

That inference is wrong for a node that replaces another, because it gains an old match while it runs. Inferring this from
the epoch number of the first record would block a match whose first epoch never sent a frame. So the assignment
names the added nodes.

## Reconciling needs both peers

Reconciling with one peer, a majority, looked sufficient. It is not: frames saved on A and B, A restored from a snapshot,
B down. A and C agree, and would deny saved frames. The cost is that after a restart of the whole cluster with one node still
down, an unfinished match ends its replay with an error. A finished match with one epoch and no gap needs no denial,
because its end record says which frames exist.

## Overlapping epochs

An origin that is cut off from the coordinators can still acknowledge frames after a coordinator has read the archives'
last timestamp. Cutting the old epoch at the new timestamp base, the first plan, would then hide acknowledged frames.

The coordinator therefore seals first and reads the timestamp in the same request. Any acknowledged frame reached one of
the two sealing nodes before its seal. A second request stores the result as a limit, and only that limit lets a replay
omit a frame. It is stored only if the answering nodes could deny. Without a limit, the replay keeps all frames and
shifts the new epoch.

## Pending votes

Disk incarnations could be compared on reconnection, to keep the votes of a node that only lost its connection. But a
restored snapshot has the same incarnation. A vote therefore lives as long as its connection, which one process with one
disk serves. Resending costs little, because a node answers a frame that it holds without writing it.

## A slow third node

A queue bounded by bytes would hold seconds of already saved frames ahead of unsaved ones, just when another node fails
and the slow one is needed. The queue instead drops saved frames after 1 s and never drops unsaved ones.

## The end of an outage

In `archive_quorum_loss`, viewers' longest freeze exceeded the limit of 300 ms: 303 ms, and 1,717 ms in an invalid run on one
8-core machine, where the load generator stalled just as the quorum returned. The origins then send 10 s of frames to two
nodes at once, so the first guess was that burst, and the backlog is now paced. Alone that gained nothing (435 ms), and
the backlog was still saved within 1 s, which the pacing should have prevented.

The explanation is in the publisher's failover rule. The two origins reconnect up to 200 ms apart, and a publisher whose
standby recovers first moves to it. It then resends its 10 s ahead of its live frames, and the new origin does not pace
frames that it has only just received. With publishers that wait 3 s for a standby that was itself starved, the backlog
drained at the paced rate, and two seeds gave 144 and 313 ms. A run without faults gave 261 ms, so these single runs on
shared machines do not isolate the gain of either change.

## A quorum that is lost without a disconnection

A node whose sync hangs kept sending empty receipts, so origins counted it as available and the publisher got no `save_error`.

| Option | Outcome |
|---|---|
| The origin times its unanswered records | Not built. A standby sends none, would look healthy, and the encoder would move for nothing |
| The node closes its connections, as for a full disk | Not built. That voids pending votes, so a very slow disk might never deliver one |
| Receipts report a commit that has taken over 2 s | Chosen |

A node with an empty disk that cannot reconcile, because a peer is down, had the same effect. Only the active origin sees its
refusals, so that origin reports `save_error` but stays healthy.

A live epoch also kept a removed node. No saved frame was at risk, but one further failure stopped saving although the
replacement held the match, and a second removal stopped it for the rest of the epoch. The origin now looks the match up when
one of its nodes leaves the membership, voids the pending votes, and resends to the new set.
