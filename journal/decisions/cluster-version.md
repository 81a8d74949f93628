# One cluster version

Status: current. Package: `internal/cluster/membership`.

## Problem

Nodes inferred each other's release from absent fields and from a deliberately mistyped heartbeat, and three features had a second code path
for old peers. One of those paths made an access token optional. The ledger protocol cannot share a cluster with the earlier one at all.

## Options

| Option | Result |
|---|---|
| A version in the heartbeat only | Rejected. Without a coordinator, an old origin keeps its view, and sends frames to an archive node that has restarted with the new release. |
| An ALPN name for each version | Rejected. A cluster without credentials has no TLS. |
| A path prefix on every request | Rejected. It needs no cooperation of old nodes, but they only log a 404. |
| A query parameter on every internal request, and a header on every response | Chosen. One check in the internal listener refuses every old sender with a message that the old node logs. |

An old receiver ignores the parameter. The heartbeat therefore names its process in another field, which an old coordinator refuses, and the
archive's paths begin with `/v2`. A node checks its coordinators before its role opens the data directory, so a mistaken rolling upgrade changes no disk.

etcd's own requests carry no version. A coordinator therefore starts etcd only if no peer answers with another version. An old coordinator
that is unreachable during that check can still rejoin raft, so the procedure says to check that all have stopped.

## Runs

Each case ran once with the real program of `6194cdb`, without credentials.

| Mix | Result |
|---|---|
| A new archive node, old coordinator | It exits with status 1 and the reason. Its data directory stays empty, and the coordinator never lists it. |
| A new coordinator, two old ones | It exits with status 1 before it creates an etcd directory. |
| An old origin with a live match, two new archive nodes, no coordinator | No further frame is confirmed, and the archive nodes log the reason. |
| The same with a new coordinator | No further frame is confirmed. The old nodes are `down`, and log the reason. |

## Cost

A node's start waits for one accepted heartbeat, or for at most 1 s if no coordinator answers or refuses the connection.
