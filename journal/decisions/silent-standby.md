# When the standby is silent too

Status: current. Package: `internal/session/subscription`.

## Problem

In `two_relay_pauses`, viewers whose relay and standby paused together froze for 6 s beside two healthy relays, and missed 16,645 frames.
Three rules combined. The session waited 1.1 s for the standby. It then dialed the first candidate that had not failed, which was its own
silent relay. And it allowed only two spares, so the standby and that dial blocked every other attempt until their timeouts of 5 and 8 s.

In `pause_before_start`, a viewer without a picture had a silence timeout of 2 s, for the sake of very slow links. A waiting viewer lost the start.

## Design

Rules were removed: the limit of two spares, the timeout before the first picture, and the rule that a handshake always completes.
A session now has at most one spare per candidate, and a move closes all others. That also keeps a standby's `relay` current.

| Step | When |
|---|---|
| Ping the standby | After 300 ms of silence, as before |
| Dial the next candidate | A round trip and 200 ms later |
| Dial one more | About every 1.1 s, counted from the fault, and earlier by the five round trips that a dial takes |
| Dial the suspected relay | After every other |

Counting from the fault matters. In the simulation, three simultaneous pauses cost a near viewer frames in 55 to 79 of 100 runs when the second
dial came 1.1 s after the fault, and in 0 to 6 of 50 once the dial's round trips were subtracted.

Not built: dialing two candidates at once. It doubles the handshakes exactly when the survivors are busiest, and the schedule above already covers
a third fault for most near viewers. Also not built: making a new connection current as soon as it opens, which would save one round trip.
A viewer with an expired token, or in a full cluster, would then give up a connection that was about to recover.

## A phone's own outage

A link that is down for 2.5 s makes both relays silent too. No client can tell that from two pauses in time, so the session uses what it knows of its link.
The table counts connection attempts in 75 s on kernel links, without any fault of a node. Each viewer needs two. The 150 phones have the link of
`main_job`, and the 50 Wi-Fi viewers have 15 to 50 Mbit/s with an outage every 17.5 s. The third group has 50 viewers at 100 to 400 kbit/s.

| Extra wait before a dial | Phones | Wi-Fi | Slow |
|---|---|---|---|
| The released rules | 442 | 292 | 100 |
| The link's longest recent gap | 657 | 230 | 145 |
| 3 s below level `full`; otherwise that gap | 457 | 270 | 145 |
| The same, with the changes for joiners and only gaps above 750 ms (chosen) | 441 | 286 | 138 |

The first guess was that the memory of gaps would do. It cannot foresee a phone's first outage, which cost one or two dials. The delivery level can:
a viewer that already loses frames has none to save. A gap is now remembered up to 3 s instead of 1 s, so it still counts 17 s later.
An attempt that begins in an outage is closed when the current connection speaks again, so attempts are an upper bound of the relays' handshakes.

Very slow links pay up to one attempt at their start, when a chunk takes longer than 300 ms. That is the price of the common timeout.

At first any gap was added to the wait. The gaps of 300 ms that bbr causes then delayed double failovers, and viewers at 100 to 120 ms lost frames
in one of three runs. Only a gap above 750 ms counts now.

## How far it reaches

Five runs on an 8-core virtual machine had three double faults each: two pauses, a kill with a pause, and two pauses. There were four relays, and 60 viewers
in each range of 20 ms, on kernel links of 4.2 to 20 Mbit/s.

| Round trip | Frames missed in each run | Longest freeze |
|---|---|---|
| 60 to 120 ms | 0, 0, 0, 0, 0 | 1.7 s |
| 120 to 140 ms | 0, 0, 0, 73, 0 | 2.0 s |
| 140 to 160 ms | 120, 0, 125, 1,365, 329 | 2.6 s |
| 160 to 180 ms | 1,118, 954, 1,523, 2,563, 2,276 | 2.8 s |

Three of the runs also had 1 to 3 late frames. Those that were examined belonged to viewers beyond 140 ms, in the slow start of the new connection.

Two partitions take longer, because each relay must first report `starved`, and a starved standby may mean that all relays are. In the simulation, 1 of 400 runs
lost frames up to 50 ms, and 11 of 200 at 80 ms.

## Refused standbys

A standby that ended with `overloaded` was dialed again after 1 to 9 s. At the capacity of `main_job`, survivors refuse nearly all of them, and those
handshakes took 8 to 10% of a core, ahead of real joins. Such a refusal now counts as four failures, which gives 9 to 72 s.
A near viewer can fail over without a standby, and a distant one retries after at most 4 s.

## A side finding

Opening the standby earlier changed the simulation's timing, and seed 46 lost a frame. A throttled relay had reported `starved` 1.7 s after the
throttle began. Its allowance for a change of parent used the round trip of a link that had opened through the throttle. It now uses the least of all its links,
and reports after 1.0 s.
