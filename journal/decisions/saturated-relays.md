# A relay whose network or host is saturated

Status: superseded by [one overload controller](overload-controller.md). Package: `internal/stream/overload`.

The estimate below was replaced: see [node-utilization.md](node-utilization.md).

## Problem

On many machines, every frame that fast viewers missed at the full bitrate was on one relay whose host stole 45% of its
CPU time. Its upstream was healthy and its connections were never silent, so nobody moved. A full network interface looks
the same: the relay sees only slow viewers.

## Who decides

| Option | Outcome |
|---|---|
| The relay refuses and redirects once most of its fast viewers slow down | Not built. `bitrate_control` slows all viewers of a relay at once through their own links, and false acknowledgements could close a relay. The redirect would also wait behind up to 650 ms of video |
| The viewer moves when frames get older | Not built. An encoder's slow uplink would make a whole audience reconnect |
| The viewer sends a Ping when frames get older, and moves if the Pong is late | Chosen. The new connection's round trip then shows whether the queue was on the viewer's own link |
| The relay also estimates its limit, for placement only | Chosen. Otherwise the relay that viewers have left is the least loaded, and gets the next ones |

## What each part gains

`saturated_relay`, frames missed by the 600 fast viewers and their p99 frame age, on a shared machine:

| Queue at the relay | Without the viewer's rule | With it |
|---|---|---|
| 200 ms, as in the harness | 0; 233 ms | 0 and 0; 33 and 35 ms |
| 1 s | 1,853 and 1,856; 223 and 202 ms | 0 and 60; 22 and 26 ms |

The first row was a surprise. A short queue drops packets, retransmission timeouts make connections silent, and enough
viewers move for that reason. The rule matters where the network delays without loss.

`saturated_relay_joins` with seeds 1 and 2, for the 600 viewers that join during the fault:

| | Without the estimate | With it |
|---|---|---|
| Frames missed | 182, 1,086 | 0, 0 |
| Reconnections | 301, 323 | 12, 11 |
| p99 frame age | 558, 932 ms | 25, 20 ms |

## What went wrong

- **Counting the viewers that are delayed now** missed two of three saturations, because they had already moved. The
  relay now counts those that became delayed, or left while delayed, in the last second.
- **An audience that left at once** lowered the estimate to almost nothing. It now has a floor.
- **After an origin failover**, a viewer at 1.5 times the bitrate took its own catch-up for lag and left a healthy relay.
  The simulation found it. A heartbeat now resets the baseline age.
- **Two seconds without lag** first counted as proof of a fast link. Phones near the bitrate passed that test, and tried two
  other relays in every dip. At 70 kbit/s the handshakes took 650 ms of the link, and 36,000 phones got 42 late frames. The
  proof is now a keyframe's transfer rate, which left 5. In those, the first handshake made the connection look silent and
  started a second, so messages on the old connection now postpone a second attempt.
- **With three of six relays saturated for good**, viewers moved from one to another, and fast ones missed 120 to 246
  frames. Reporting `starved` for as long as the estimate is reached would help, but after a false estimate it would keep
  viewers on a relay that is really cut off. It is reported only during a saturation.
- **Weak viewers** get frames close to their deadline, so the new queue made 4 of them late. The scenarios have no weak
  viewers, because the checker cannot tell that queue from the relay's kernel.
