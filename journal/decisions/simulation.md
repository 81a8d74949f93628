# Deterministic simulation

Status: current. Package: `internal/testing/simulation`.

## Problem

A real-process fault scenario takes a minute and tries one ordering. Failover bugs hide in the other orderings.

## Design

Every role's decisions are pure state machines, so the simulation supplies only sockets, clocks and process states, and
passes real protocol bytes between them. Running the real event loops under `testing/synctest` was rejected without a
trial: they use epoll, and goroutine order would not repeat from a seed. At first about 200 lines mirrored the fan-out session. That copy
had no send-queue resets, no limit on keyframe requests and no standby, so `fanout.VirtualEngine` now runs the real sessions on
a modeled socket and clock. Viewers' downlinks are the TCP model with bbr, a tail-drop queue and up to 3% loss.

Even seeds inject two faults apart and require that fast viewers miss nothing. Odd seeds overlap three to eight and
require recovery. Safety checks apply to both. A second encoder asks for the match every 300 ms throughout, each clock is
offset by up to ten minutes, and each relay's view lists a fifth of the live relays as dead. Ten deliberate defects prove
that the checks can fail.

## Findings

- With broadband fast viewers only, 6,000 seeds gave two failures, both the checker's. It demanded a frame that was
  still on the wire when its encoder was fenced. It now exempts the longest one-way delay to an origin, at most 40 ms.
- Adding one viewer at the edge of "fast" (1.5 times the bitrate, up to 400 ms RTT) found a real bug in 3 of 1,500 seeds.
  Its reconnection outlasted its next base frame, and the scheduler requested keyframes only for viewers that had never
  had one. With a 10 s GOP it froze until the periodic keyframe. After the fix, 10,000 seeds (22 million frames) passed.
- The same viewer exceeded a 1.5 s freeze in 16 seeds. Four round trips of handshake take up to 1.6 s on its link, so that
  check, which is a target for broadband viewers, does not apply to it. Its limit is the 5 s for which a fault exempts
  a fast viewer. A limit of 1.5 s plus four round trips failed in 3 of 1,000 seeds, with freezes of 3.1 to 3.7 s at RTTs
  of 350 to 380 ms: detection took 0.7 to 1 s, `Resume` a fifth round trip, and the first frames after it arrived stale.
- That viewer's frame loss was at first exempt after any fault, which is more than the promise allows. It is now exempt
  only after a fault of an encoder, an origin, its own relay or an ancestor of that relay.
- An event log showed that an encoder waking from its own pause moved to the standby origin for no reason. No check
  failed, because the move loses nothing.

## A throttle that outlasted its fault

After a change of the scheduler's timing, seed 1300 reported a fast viewer's lost GOP. The model had computed each packet's arrival at the
throttled rate, so a viewer's acknowledgements stayed queued for 1.7 s after the throttle had ended, while new connections passed at once.
The relay therefore looked healthy, and rightly sent nothing to a silent viewer. No real queue does that. A throttle's queue now empties
when it ends. The seeds, faults and limits are unchanged.

An independent check confirmed that trace. The other consistent model, a throttle that lasts 0.3 to 2.5 s longer for all
connections, also passes seed 1300. Seven checks detected their deliberate defects in at least as many of 150 seeds as before.
No fault now stalls the acknowledgements of only one connection, as TCP's retransmission backoff can.

## A first flight that looked like an outage

With the corrected throttle, seeds 5266 and 10040 lost frames of a viewer with 1.5 times the bitrate and a round trip of
334 and 244 ms. Its old relay recovered during the failover and sent a backlog over the same downlink. The new relay's first
flight, over 1 s of the stream, stayed partly unacknowledged for more than `maxUnackedTime`. So the scheduler stopped sending
although acknowledgements kept arriving, and the link was idle while the next base frame expired. Such a flight now stops
sending only if an acknowledgement is also late. Both seeds pass.

The simulation also omitted the handshake's and TCP's round trips, which it now passes. That was not the cause.

A temporary variant throttled that viewer's relay in every fault, with round trips of 200 to 400 ms. Of 2,000 even seeds,
9 failed on commit 0c28fc3 with the corrected throttle, 11 before this fix and 5 after it. Four of those five have round
trips above 350 ms. In the fifth, a broadband viewer lost T1 frames while another relay was throttled for the second time.
Their causes were not established.

## Real sessions over modeled TCP

With no exemption for faults and a freeze limit of 1.5 s for every fast viewer:

| Model | Seeds with a lost frame or a freeze |
|---|---|
| Links between nodes reported a congestion window of 0, by mistake | 46 of 400 |
| Corrected; the queue of the marginal viewer (1.5 times the bitrate, up to 400 ms) holds 100 to 500 ms | 16 of 400, all that viewer's |
| Its queue holds two round trips more (kept; it was unbounded before) | 13 of 3,000 |

- The mistake made relays lag by 2 s, and one of them reported `healthy`: abandoned chunks had counted as progress. Bytes now
  excuse at most one large frame.
- In the traces of the second row, bbr's startup overflowed a queue shorter than the round trip and lost a fifth of its packets.
- Of the last 13, nine have a round trip above 300 ms. The other four have one above 200 ms and a fault within 3 s of
  the join, before the relay has reported the link's rate. A fault therefore still exempts those two cases, and no other.
- With that, 2 of 5,000 seeds lose frames, without a fault: at 360 and 391 ms, a joiner gets a cached keyframe but not its GOP.
