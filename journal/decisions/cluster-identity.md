# Telling clusters without credentials apart

Status: current. Package: `internal/auth`.

## Problem

Every cluster without credentials signed grants and routes with the same key, and had the same node IDs. When one took a port that
a stopped node of another had used, it served that cluster's clients and origins. A publisher reported 562 of 562 frames as saved while
its replay lacked 270, and a viewer on the foreign relay waited forever. `TestAnotherClusterOnTheSamePortsGetsNoFrameAndNoViewer`
sets this up, and at `3c65ee8` finds the frames on the other cluster's disks.

## Decision

A cluster's identity is a list of names. Signed assignments carry it, and so do
requests to archive nodes and coordinators. The refusal is `unavailable`, so clients try their next address as if the port were closed.

| Source of the identity | Outcome |
|---|---|
| A random value in etcd | Rejected: it changes when the coordinators lose their disks, which running matches must survive |
| A signing key for each cluster | Rejected: nodes would need a file or a handshake, and grants of the previous release would become invalid in a rolling upgrade |
| The whole `--coordinators` list | The default. It changes when a cluster grows, so coordinators keep their earlier lists |
| Any shared coordinator address | Withdrawn, because [two clusters merged](../bugs/ld19-shared-coordinator-address.md) through a stopped coordinator's port |
| `--cluster-id` | For `tuvalo up`, whose coordinator changes its internal port between runs. It keeps a random one in its data directory |

## Ports

A reservation held the UDP port of the same number, below the default ephemeral range. On a host that lowers `ip_local_port_range`,
an outgoing connection could take the TCP port, and the node failed to start. Reading that range was rejected, because
it can cover every port. A reservation is now a bound TCP socket that does not listen, which the kernel skips for outgoing connections.
It also never draws a port that the caller has fixed, such as that of `--listen`.
