# A disk that another program has filled

Status: current. Package: `internal/archive/store`.

## Problem

The reserve only stopped the node's own frames. Once another program had taken the rest, a deletion was refused below an eighth of the reserve,
with the advice to delete matches. A restart hung, because `pebble.Open` repeats its first flush until it succeeds. The first test also
showed that closing the store panicked, since its last checkpoint could not be logged.

## Decision

A deletion must write before it frees: a tombstone, a checkpoint, and the surviving records of a segment. So the node holds that much in a
ballast file: 16 MiB, plus its stored bytes up to one segment. Growing with the data keeps a small local cluster small.

| Question | Chosen | Rejected |
|---|---|---|
| When to release it | For a tombstone or a start | Whenever the disk is full: a program that is still writing would take it before an operator arrives |
| The least free space for a tombstone | 8 MiB | An eighth of the reserve, 128 MiB by default, which a small ballast would never reach |
| A start without space or ballast | An error that says how much to free | A read-only mode, which is a second way to run every part of the store. The other two copies still serve replays |

On a 1.5 GB tmpfs with three nodes, filled by `dd` to 0 bytes, a deletion took one node's segments from 9,160 to 6,072 KiB. After SIGKILL on the
full disk, all three nodes started and replayed a match whole. With the ballast used up and the disk filled again, both failed with the new message.
