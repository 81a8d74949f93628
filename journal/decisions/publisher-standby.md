# The publisher's standby on a lossy uplink

Status: current. Package: `internal/session/publication`.

## Problem

On uplinks of 8 Mbit/s and 100 ms with 0.2 to 1% loss, about 6% of origin failovers cost the viewers seconds of video: 12 of 206
activations in a traced run of `lossy_uplinks`. `TCP_INFO` at the publisher showed the cause. When a heartbeat is lost, the
window falls to one packet, so bbr's next rate sample does not count as limited by the application. It replaces the old estimate,
which has expired: 1,011 kB/s became 14 kB/s. A connection that has left bbr's startup then gains a quarter at a time, and had not
reached the stream's 312 kB/s after 3 s. Every traced case was a connection that had carried the stream before.

## Options

`experiments/idle-standby` keeps a connection idle for 15 to 40 s on such a link, on kernel TCP, and then sends 700 ms of backlog
and a stream of 2.5 Mbit/s. The table has the share of failovers in which a frame arrived too late for viewers, of 250 each, or of 100
in the rows with an asterisk.

| The idle connection | bbr, 1% loss | CUBIC, 0.2% loss |
|---|---|---|
| Sends heartbeats, as before | 4.4% | 29% |
| Is warmed up once, like a viewer's standby* | 14% | 1% |
| Is warmed up every 5 s* | 6% | 1% |
| Is dialed only at the failover* | 3%, and 0.4 s later | 1%, and 0.4 s later |
| Sends nothing | 0 | 2.4% |
| Is replaced after an echo that is 150 ms late | 0, with 643 redials | 2.8%, with 110 |
| Is replaced after a packet arrives out of order. Chosen | 0.4%, with 322 redials | 3.6%, with 67 |

The first guess was to copy the viewers' warm-up. It makes bbr worse, probably because it ends the startup phase, in which
bbr never lowers its pacing rate. A viewer's standby loses few packets because the relay sends only one in 5 s.

A silent connection is best, but the standby origin needs the heartbeats to announce frames and to prove that the encoder lives. It
would take a third connection for every match. A late echo cannot tell a loss from the publisher's own keyframe in the queue, or from
a pause of the origin, which would make all its standbys dial at once. The origin's kernel counts packets that arrive out of order,
and that needs no threshold and no message. A browser cannot read its own socket, so the origin tells the publisher.

The origin only advises. Closing the connection itself would sometimes hit one whose Activate is already on its way.

## What each step gained

`lossy_uplinks` has about 185 failovers.

| Version | Failovers with late frames |
|---|---|
| Before | 12 |
| Losses count from the moment when the connection became a standby | 3 |
| Any loss counts | 0, 0 |

The three were losses just around the Pause, while the old origin was still stopped. Counting every loss is also simpler, and costs one
handshake after a move on a lossy link.

The first version had no effect at all: it asked the descriptor that the event loop had detached and closed, and treated the
error as no loss. Its unit tests passed. `TestOriginReportsPacketLossOnlyOnALossyStandby` now uses a real origin and real loss.

## What remains

- CUBIC cannot keep 1.5 times this bitrate at 100 ms and 0.2% loss, and a loss in its first round trips still costs frames.
- For about four round trips after each loss there is no standby, and a failover then is a cold one.
- A TCP proxy in front of an origin hides the loss.

The attempts on these failures are under [BP4](../bugs/bp4-origin-failover-on-lossy-uplink.md).
