# A slow path between an encoder and its origin

Status: current. Package: `internal/session/publication`.

## Problem

One match of [the peak](peak.md#the-8-frames-of-ranked-100) probably lost frames because only its connection to the active origin was slow. The publisher
did not move, because a dip of its own uplink looks the same, and [a move then does harm](encoder-uplinks.md): the old connection still sends up to 700 ms of video.

## Options

The model of `uplink_model_test.go` ran 200 random links, with round trips of 10 to 200 ms and BBR or CUBIC. For 1 to 5 s the rate fell to 0, or to 250 to 1,750 kbit/s.
The fault hit only the active origin's path, or the whole uplink. With fair queueing, the standby's Pings bypass the uplink's queue. The cells are runs that lost frames, and frames lost.

| The publisher moves after | Slow path | Dip with fair queueing |
|---|---|---|
| Never, as before | 116; 9,606 | 115; 10,713 |
| Two Pongs of the standby, each at most 40 ms late | 0; 0 | 146; 13,418 |
| The same, with 40 ms of the stream as padding before the second Ping | 39; 3,547 | 116; 10,820 |
| Also a quarter of the round trip as slack | 13; 915 | 129; 11,788 |
| 25 ms of padding and of delay | 25; 2,713 | 117; 10,806 |
| Also an eighth of the round trip | 0; 0 | 124; 11,498 |
| 30 ms, and a sixteenth of the round trip. Chosen | 0; 0 | 116; 10,735 |

Pings alone need no new message, and at first seemed harmless. That model of fair queueing gave each connection its own link, so the old one cost the new one nothing.
The runs that the stricter variants lose mostly have round trips over 130 ms, where an idle connection needs longer for the padding.

The chosen variant then failed two existing tests. After a dip, BBR stays slow on a free uplink, and the publisher moved. A late Pong now prevents moves for 3 s.
In the other test, padding preceded a loss during the backfill. It is now sent only once the active path has proved slow.

## Results

These are 300 other links, with the final rules:

| Fault | Runs that lost frames, before and after | Frames lost | Moves |
|---|---|---|---|
| Slow path | 189, 1 | 15,491, 144 | 46, 297 |
| Dip | 189, 190 | 18,859, 18,789 | 46, 47 |
| Dip with fair queueing | 189, 189 | 18,856, 19,051 | 46, 81 |
| None, but up to 1% packet loss | 58, 41 | 8,543, 4,338 | 3, 91 |

The gain with packet loss was not intended. A new connection has not yet lowered its window, so the move helped 48 links, and harmed 10.

On kernel TCP, the path to one origin fell to a third of the bitrate for `tuvalo publish`, and to a quarter for Chromium. Both moved, and their viewers missed no frame.

## When the other origin has failed too

An independent model tester saw freezes of up to 6 s with one origin down and the other's path nearly blocked. The guess was that the third origin only came late. There were four causes:

1. The publisher's first request for origins preceded the coordinators' timeout of 3.5 s, and the next came 5 s later. A silent standby caused no request for 8 s.
   The request now names the unreachable origins. The encoder's own link may be at fault, so its word gives an epoch at most three available origins.
2. Roots asked for an added origin only once the membership showed the failure, and the publisher does not move to an origin without roots.
   For 5 s after one of its own links to an origin fails, a root now asks every 500 ms, until the match has two working origins.
3. The path test pinged the silent standby, and took its late Pong for a slow uplink. That Pong no longer counts while its origin is unreachable.
4. After a failover, no test began for 3 s. One now does if the new origin has acknowledged under 20% of the stream after 300 ms and four round trips.

These are real processes with three origins, a stream of 1.5 Mbit/s, and a kernel link to the surviving origin that falls to 60 kbit/s. Each cell is one run's freeze and missed frames.

| Fault, at the time of that fall | Before | With 1 | With all four |
|---|---|---|---|
| The standby is killed | 6.0 s; 180 | 0.9 s; 0 | 0.7 s; 0 |
| The same, 2 s earlier | 2.7 s; 117 | 1.9 s; 68 | 0.6 s; 0 |
| The standby is paused | 7.7 s; 267 | 5.0 s; 188 | 1.2 s; 0 |
| The active origin is killed | 10.4 s; 310 | 2.3 s; 67 | 0.7 s; 0 |
| The active origin is paused | 7.4 s; 246 | 5.3 s; 189 | 1.5 s; 0 |

The fourth rule could cause needless moves, so the model killed the active one of three origins on 200 random links. The cells are runs that lost frames, and frames lost.

| At the failover | Without it | With it |
|---|---|---|
| No other fault | 1; 36 | 1; 36 |
| Up to 1% packet loss | 24; 2,122 | 24; 2,122 |
| The path to the standby falls to 0 to 1,000 kbit/s for 3 s | 167; 13,118 | 99; 7,181 |
| The whole uplink does | 200; 20,048 | 200; 20,289 |
| The same, with fair queueing | 200; 20,045 | 200; 20,246 |

The cost is that an origin's pause of a second, or a quick restart, gives each of its matches a third origin until the next epoch.

## What remains

- A path that is slow in the first 3 s on an origin, but carries over 20% of the stream, is left only after them.
- Jitter of over 30 ms on the uplink counts as a queue, and delays the move by 3 s.
