# One delay line for kernel links, uplinks and the WAN benchmark

Status: current. Package: `internal/testing/bench/kernellink`.

Kernel links had a TUN device, a TBF queue and four goroutines per viewer. They were limited to 2,000 sessions, and could not
tell when a byte had left the relay, because the harness saw a packet only after the queue. On 6 cores, `phone_networks` was
invalid with them and is valid with the delay line.

## Design

Queue, loss and delay are now in user space, between two TUN devices that a few hundred viewers share. The line runs in the
viewers' process, so the checker reads departure and loss times from memory. Rejected on paper:

- A separate process with multi-queue devices. It needs shared memory per connection, and a lock per link.
- A TCP proxy for end-to-end tests. It hides the link from the product's socket. Routing rules by port divert loopback
  packets instead, so Chromium needs no configuration.
- A dial hook in the Go client for encoder uplinks. One process per encoder, started in the link's namespace, needs no product change.

With the released code, `kernel_links` differs from the simulated link by at most 2.5 points of efficiency; with TBF it was 3.0.

## Cost

All figures are from a shared 32-vCPU KVM guest with `tcp_tso_rtt_log=20`, except the first row.

| Change | Result |
|---|---|
| 600 viewers per line, on a guess of 3 µs per packet | A packet costs 8 µs, nine tenths in the kernel, with a flat profile. The line saturated at 500 viewers |
| 260 viewers per line | Valid. Nchan at 300 per core: 83 µs per viewer-frame and a p99 of 118 ms, near the prototype's 75 µs and 99 ms |
| 520 per line, in `mixed_audience_wan` | Median frame age 328-492 ms instead of 45-154 ms, in three invalid runs each. Rejected |
| Deliver 16 segments per write, and insert an ACK per 4 | Lines for 2,000 viewers: 3.6 and 3.5 cores before, 2.7 and 2.7 after. The relay received 2.54 packets per frame before, 2.56 after. Kept |
| Poll viewers' sockets every 4 ms instead of 1 ms | 1.8 and 2.0 cores before, 1.9 and 1.7 after, with higher frame ages. Rejected |

## Interrupts

RPS charges TCP input to the relay's cores. The guess was that lines which wake on the same 1 ms boundary make one batch. But
they wake at different times, and the relay drains its backlog faster than a line fills it. Each core took 9,261 interrupts a second.

| Option | Outcome |
|---|---|
| Spin before each boundary | Rejected on paper: a fifth of a core for each of 36 lines |
| Write the packets from the relay's cores | Rejected on paper: it charges the TUN write and the forwarding to the relay |
| Deferred NAPI polling on the relay's veth | 1,367 interrupts a second. Samples in `handle_softirqs` itself fell from 18% to 5%. Chosen |

The poll timer stays on the core that first armed it. Another node's TCP input used to run on the sending relay's core, and its
ACK could arm the timer there, at 8% of that core. So the other nodes have RPS too.

## Limits

These runs had 32 vCPUs to themselves.

- 6,000 fast viewers on a relay with 10 cores: the lines' p99 lag was 9 to 16 ms. One of three trials passed. In the others the
  viewers' event loops fell behind during the joins, at 6,000 a second.
- `mixed_audience_wan`, shortened to 22 s, leaves 20 vCPUs beside its 12 pinned ones, and fills them. No fast viewer missed a
  frame, but all three runs were invalid, with a p99 of 146 to 361 ms. With `--no-pin` all three were valid, at 220 to 399 ms.
  A quarter of the audience on 12 shared vCPUs had 40 and 77 ms. The full scenario needs a larger machine.

## Polling on the relay's cores

With RPS, the veth device was polled on a delay line's core, and only TCP ran on the relay's. An XDP program runs in that poll, so the
acknowledgement filter would have cost the relay nothing, and neither would the packets that it drops.

| Option | Outcome |
|---|---|
| A threaded NAPI poll, pinned to the relay's core | Rejected on paper. Its time counts as another process's instead of as interrupts, so the relay's admission would not see it |
| A second veth pair behind RPS | Rejected on paper: it charges the relay for another hop |
| Adding the program's run time to the relay's | Rejected on paper: it corrects the CPU figure, but not the capacity |
| Defer interrupts without a limit, and send each queue's first frame from its relay core | Chosen. The poll timer then never leaves that core. XPS spreads flows over the queues of a relay with several cores |

An idle relay now also gets its packets in batches, where a real device would deliver the first at once. The relay pays for the veth's poll and
receive offload instead of RPS, so figures from before this change are not comparable. The interval is the 4 ms of `deploy/receive-batches.rules`
for every build and peer, and 1 ms with `--no-host-settings`.
