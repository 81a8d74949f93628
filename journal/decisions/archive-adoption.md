# Archive nodes for a match that began without them

Status: partly superseded by [ledgers](ledgers.md). Package: `internal/coordinator`.

## Problem

A coordinator that knows no archive node, because its disk is empty or they start later, grants a match without any.
That match was never saved. Refusing the grant would stop live video.

## Decision

The auditor gives such a live match three ready nodes, as version 1 of its replica set. Its origin looks the match up
while the cluster has an archive node and the match has none, and then opens a writer. The publisher's backfill supplies
the frames that it still buffers, so origins buffer nothing more, and a cluster without archive nodes makes no lookup.

Two options were rejected from reading `MergeReplicas`, without a run:

- Adding the nodes as replacements. Three nodes without trust cannot deny, so the earlier frames would count as lost.
  No frame was saved before, which makes full trust correct, as after a grant.
- Having the origin look the match up before it reports an End. An adoption can still commit between the two, and an ended
  match without an end marker counts as data loss. The coordinator therefore stores the marker of the adopted epoch
  itself, before its compare-and-swap.

## Limit

The grant of the adopted epoch names no nodes. An encoder that reconnects in that epoch while every coordinator is down
is not saved until one returns.

That limit was later [removed](../bugs/bp11-reconnection-after-adoption.md), and the origin now [also looks the match up before an End](../bugs/bp10-end-after-adoption.md).
