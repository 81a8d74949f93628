# A join storm at the coordinators

Status: current. Package: `internal/node/admission`.

## Problem

In the [run with 300,000 viewers](cluster-overload.md), ticket requests cost the coordinators their quorum. Go runs goroutines
in arrival order, so raft and heartbeats queue behind every accepted TLS handshake, and a new connection waits behind the backlog.

`experiments/join-storm` reproduces it on loopback: 10 s of joins at a fixed rate, each on a new connection with a 5 s timeout,
heartbeats of 127 nodes, and 40 grants and 40 replays, also on new connections. One core serves 1,700 joins per second before
and after the change. The machine was shared, so each row is one run unless it lists several.

## Three coordinators with one core each, 9,000 joins per second each

| Build | Joins served per second and core | Their median time | The rest | Grants | Replays | Quorum losses |
|---|---|---|---|---|---|---|
| Before | 1,190 | 3.2 s | Time out after 5 s | 0 | 1 | 1 |
| Low-priority queues, reset when full | 1,260 | 0.45 s | Reset after 4 ms | 40, median 645 ms | 40 | 0 |
| Also a priority queue by ALPN. Chosen | 1,110 / 740 / 970 | 0.47 / 0.31 / 0.53 s | Reset after 5 / 62 / 5 ms | 40, median 61 / 192 / 74 ms | 40 | 0 |

The first row and the run with 740 shared their cores with other work. Peak memory fell from 202 MiB to 133-137 MiB, and
descriptors from 2,320 to 751-815. One coordinator with 4 cores and 25,000 joins per second served 4,490 of them and every grant and replay.
Resets took a fifth of its CPU, mostly in `close`, which on loopback includes the client's TCP code.

## Three coordinators that share two cores

| Load on each | Build | Joins served | Grants | Replays | Quorum losses |
|---|---|---|---|---|---|
| 6,000 joins per second | Before | 34,383 | 1 | 1 | 0 |
| | Queues | 27,025 | 32 | 28 | 0 |
| | With priority | 22,641 | 40 | 40 | 0 |
| 9,000 clients that join continuously | Queues | 55,006 | 16 | 19 | 0 |
| | With priority | 35,586 | 40 | 40 | 0 |

With four times these loads, the old build lost the quorum 2 and 3 times. Here the accept loop itself lacks CPU, and resets take
up to 4.5 s. The same happened to 4 shared cores at 30,000 requests per second for an unknown match, where 7 of 40 grants timed out.

## Options

- **A semaphore around the handler** was not built. With one token per core it would hardly be contended, because the queue is the
  scheduler's. A token holder must yield, so that the others reach the semaphore and park.
- **The relays' gate** holds its token until the handshake's next I/O and paces by the event loops. Releasing the token right
  after the yield bounds the runnable goroutines too, needs no connection wrapper, and also suits handlers that block on etcd.
- **Retries alone** were expected to get grants through, at 10 attempts per second and coordinator. They saved 16 to 32 of 40.
- **A second port** for encoders and operators would also serve browsers and curl, but every client and firewall would need to know it.
  Not built. A name in the ClientHello needs no configuration, and the accept loop finds it with one `MSG_PEEK`.
- **Leaving the excess in the kernel's backlog** is what the old build did on one core. It serves more joins, because a dropped SYN
  is cheaper than a reset, but everyone waits for seconds and nothing can have priority.

## A starved coordinator's membership

With `-busy N`, busy processes leave a coordinator under 1% of a core for 25 s. It still heard some node every 2 s, so the rule for
pauses did not apply. The figure is the most healthy nodes that any of 120 views listed as dead, with a single coordinator. With
three, whose views are merged, two runs of the old build had none.

| Build | Dead nodes |
|---|---|
| Before, N = 4, 3, 4, 5 | 15, 1, 0, 20 |
| No expiry while a quarter of the heard nodes are late, N = 4 | 115, with the nodes themselves on one shared core |
| Also while its own heartbeat is late, judged from the first heartbeat after a gap, and until nearly all nodes are back. N = 3, 4, 5. Chosen | 0, 0, 0 |

The second row's likely cause is that the few nodes with an open connection were timely while the others repeated TLS handshakes. On
virtual time, losing 30% of the heartbeats for 30 s expired 44 of 100 nodes before, and none now.

Never expiring many nodes at once would be simpler, but would keep the relays of a failed zone in every tree.
