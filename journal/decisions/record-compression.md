# Match records are compressed in etcd

Status: current. Package: `internal/coordinator/store`.

## Problem

With ledgers, `TestNodesReleaseResourcesAfterChurn` failed: after 2,000 matches a coordinator's heap stayed over 8 MB above its start. A profile
showed 7.7 MB in etcd's raft log, which keeps its last 5,000 entries in memory. A match now takes three writes instead of two, its record is larger, and
each write of a cached match has the record twice. The rest was the audit in progress, and no leak. The same growth applies to the database:
8.64 million records of 657 bytes took 5.7 of its 8 GiB, and a decided record has about 830 bytes of JSON.

## Options

| Option | Result |
|---|---|
| Keep fewer raft entries | Rejected. A follower that lags during a burst of ledgers would then need a copy of the whole database. It also leaves the database as large. |
| Shorter field names | Not tried. The same JSON is in backups and on the archive nodes, and old data has the present names. |
| Zstandard with a dictionary of the field names | Chosen. A decided record shrinks from 830 to 242 bytes. Encoding takes 19 µs, and decoding 18 µs instead of 16. |

Plain JSON stays readable, and a record over 8 KiB stays plain. `etcdctl` no longer shows a record; `tuvalo backup` does.
A coordinator of cluster version 1 cannot decode the new records either, so one that was forgotten cannot rewrite them without their ledgers.
