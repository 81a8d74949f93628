# Dropping superseded TCP acknowledgements

Status: current. Package: `internal/netio/ackfilter`.

## Problem

Receiving packets took a third of a relay's CPU, and nearly all were acknowledgements. A viewer's kernel sends one for every two to four segments,
so a write of three frames causes about six, and TCP visits the socket for each.

## Options

These are from a prototype, as percent of a mixed viewer's CPU. [The product's gain](relay-levers.md) is measured with the other levers.

| Where acknowledgements are dropped | Gain | Note |
|---|---|---|
| A classic socket filter, with TLS padding that marks each write's end | None | It needs no privilege, but caused 130 loss probes per 1,000 s |
| An eBPF socket filter | 6 ± 3 | It removes 77% of the acknowledgements, but the socket has been looked up by then |
| tc ingress | 11 ± 4 | Chosen for a device without XDP |
| XDP | 18 ± 4 | Chosen. The harness then ran the program on other cores, which hid about 2% |

## What the product does differently

| Prototype | Product | Why |
|---|---|---|
| It read the first sequence number from a transmit timestamp's copy of a packet | The program records each acknowledgement, and while the send queue is empty the latest is the next sequence number | The copy depends on a sysctl and on the link's header |
| IPv4 with timestamps | Also IPv6, and no timestamps | Without them a SACK block makes a header of the same size, so the program compares the option's bytes |
| It held acknowledgements for 60 ms | For at most the smoothed round trip | TCP sends a loss probe after two round trips |
| It ignored the receive window | A window that has halved passes | A reader that stalls closes it before the write's end |
| Silence counted from the latest acknowledgement | From the latest that passed | Only that one restarts TCP's timer |
| One entry per hash value, with the peer's address | Two, with both addresses and ports | Other traffic must never match |
| Any host | It requires `tcp_slow_start_after_idle = 0` | Otherwise TCP shrinks an unused window without any sign, and would wait for an acknowledgement that was dropped |

The last row, and the third to fifth, come from reasoning about the kernel's timers, not from an observed stall.

**A wrong guess:** the first program loaded as root, but not with only `CAP_BPF` and `CAP_NET_ADMIN`. Without `CAP_PERFMON` the verifier
does not count a helper's output as initialized. The test now attaches with exactly the shipped capabilities.

The program later came to [read packets in place](kernel-time.md), which needs no helper. It had also taken any silence of 190 ms for a timeout, and so was often
disarmed on phones. Linux's timeout is the smoothed round trip plus at least 200 ms, so the least round trip now counts too. A weak viewer's hold is up to 130 ms.

bbr shrinks its window to four segments when it measures the least round trip, which would stall an armed flow. The relay [restarts bbr](driving-tcp.md) before that happens.

## Limits

The filter has run only on veth and loopback devices. A network card's driver does more work per packet, which XDP does not remove.
Stretched acknowledgements make TCP burstier, so a connection that is paced for a short queue is not filtered, and the gain shrinks with loss.
