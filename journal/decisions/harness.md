# The harness: isolation, encoder logs and clocks

Status: current. Package: `internal/testing/bench/runner`.

The harness must inject partitions without touching the host, keep an exact log of encoders that it kills, and run the
same way on one machine and on hundreds.

## Isolating nodes

| Option | Outcome |
|---|---|
| nftables on the host's loopback device, by port | Rejected on paper. A node's outbound connections use ephemeral ports and the same source address as everyone else's, and a killed run leaves its rules on the host |
| Named namespaces on a bridge | Rejected on paper. Names outlive a killed run and collide between runs. A bridge needs a neighbor entry per pair of nodes: 128 nodes can need 16,256, and the default limit of 1,024 is shared by all namespaces |
| Anonymous namespaces, routed through the harness's own | Chosen. Two neighbor entries per node, no interface on the host, and the kernel cleans up |

A node without credentials refuses any address but loopback, which would have made partitions depend on `tls: true`.
So the namespaces use 127.1.0.0/16 with `route_localnet`. The route to viewers has the loopback device's MTU, so that a
scenario's viewers behave the same with and without namespaces. Routes between nodes have an MTU of 1,500, because a
64 KiB packet takes 1.7 s through a 300 kbit/s throttle.

All node-to-node listeners come from one aligned block of 512 ports. One mask then identifies node-to-node packets, and
the same filter code serves a namespace and a whole host.

A drop counter alone cannot prove a partition: a relay that is not a root sends nothing to origins, so a correct
partition from origins would count nothing and invalidate the run. The harness sends one SYN through the filter itself.

## Encoder logs that survive SIGKILL

A frame must be in the log before it is sent, so the write is part of every frame's age.

| Option | Outcome |
|---|---|
| Buffer, and flush periodically | Loses the last frames, which viewers then report as never encoded |
| Append to a file, or map one | Not built. It shares a file system with three archive nodes that call fsync continuously, and a wait for the journal would be charged to the product |
| One pipe write per event to the parent | Chosen. The parent reads in blocking mode every 10 ms, so a write wakes no thread. Simultaneous events now share a write ([origin-cost.md](origin-cost.md)) |

The capture time is the instant of encoding, not the scheduled one, so a late timer is not charged to the product. An
encoder more than 500 ms behind skips frames, and that invalidates the run unless a pause fault explains it.

CPU time of the encoder workers for 500 matches at 150 kbit/s, 250 per process, one run each on a busy machine:

| Variant | Per frame | Outcome |
|---|---|---|
| `GOMAXPROCS=2` | 110 µs | |
| `GOMAXPROCS=1` | 81 µs | Chosen, with 125 matches per process for headroom |
| Also aligning all matches to 8 phases per frame interval | 74 µs | Rejected. It also cut the origins' CPU time by 16%, which independent encoders would not do |

The guess had been that the log would dominate. The profile is flat: context switches and the publisher's socket calls.

## Clocks

Only the first coordinator's host reads its wall clock. The others take the minimum-RTT sample of 32 UDP probes. The
clock is not corrected during a run: a step would reorder capture times. Drift is measured and reported instead.
