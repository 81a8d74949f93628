# A slow path between an encoder and its origin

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

## What remains

- A path that is slow in the first 3 s on an origin is left only after them.
- Jitter of over 30 ms on the uplink counts as a queue, and delays the move by 3 s.
