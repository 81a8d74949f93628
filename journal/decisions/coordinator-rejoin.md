# A coordinator that returns with an old or empty disk

Status: current. Package: `internal/coordinator/consensus`.

## Problem

Raft assumes that a member remembers its log and its votes. A member restored from a backup can help elect a leader
that lacks committed entries, and an empty one can bootstrap a second cluster. A process cannot tell a restored disk from
a restart.

## Options

| Option | Verdict |
|---|---|
| Start etcd from whatever is on disk | Unsafe as above, and an empty member needs an operator |
| Compare the local log with the leader's record of it | Not built. That record is lost with each change of leader, and it says nothing about votes |
| Always join as a new member if the other two have a quorum | Chosen. One path serves every restart, so it is exercised constantly. It copies the database each time; with a nearly empty one, the member served reads within 150 ms |

That leaves restarts without a quorum. If all three start together, each reads the end of its log, and the one with the
oldest stays out until the other two have a leader. Any committed entry is on at least one disk that lost nothing, so the
newest log has it. With an old disk and a second coordinator down, no protocol can know; after 3 s the two proceed.

Two lost disks could recover by themselves too, but that silently drops writes, so it takes `--force-new-cluster`.

## What went wrong

- The first design served tickets without a quorum from etcd's local reads. That needs etcd started from a disk that may
  be stale, which is what must not happen. A snapshot file of the live matches replaced it.
- Stopping all coordinators together took 7 s, because etcd's leader waited for a transfer to a peer that had exited. The
  transfer now gets 500 ms.
- After an 8 s partition healed, the isolated member still had no leader 5 s later, so the check for an excluded member
  made it rejoin. That is slower than necessary but safe, and it was left.
- The audit lost the quorum for good with one lost disk. A restarted member asked a leader that had just lost its last
  follower to replace it. The removal stayed in that leader's log, and was committed once the member had resumed with its
  old identity, which left the leader and the wiped member. A leader now confirms its quorum first. But every rejoin
  gives up an identity for a moment, and etcd cannot swap two members atomically. So the only member that can still vote
  now makes itself the whole cluster, if all three answer and at most one disk is lost. It first commits its whole log,
  because etcd would discard entries that the lost leader may have acknowledged.

## Ports

etcd's peer handler is mounted on the coordinator's internal listener and its client is in-process. So there is no
second set of TLS, Host and Origin checks, and no port that a web page could reach in a cluster without credentials.

## History

An index key for each archive node of a match would have made four keys per ended match. Archive nodes instead filter a
scan of the single record. A scan of 30,000 records took 0.63 s and one of 300,000 took 7.1 s on a busy machine. etcd
counts all remaining keys for every page, also in its streaming range call, so the scan has a quadratic term that
matters only at millions of records.
