# Audit findings

The audit is model-written from the documents alone. It ran seven times, each on the newest commit, with seeds 1 to 4.
Causes below are guesses, because the audit does not read the source.

## Product

| | Finding | Scenario and check | First seen | At `32e85f5` |
|---|---|---|---|---|
| F1 | A match whose End was confirmed got a new grant if no coordinator had heard of the End | `encoders`, `responses` | `1dcf44a` | Not seen since `55ff113` |
| F2 | Viewers with a constant rate of 30% to 75% of the bitrate got frames up to at least 3.0 s old, mostly after a failover or an encoder gap. Shaped viewers were also closed by several relays in a row | `slow_frame_age`, `shaped_frame_age` | `1dcf44a` | Open. Slow readers fell from 407 late frames to 2; shaped links have 47 |
| F3 | Origin failover by partition requested a keyframe for matches with only fast viewers | `live`, `keyframe_cause` | `2b4fad3` | Not seen since `8213057` |
| F4 | Requested keyframes added 11% over 134 s. The guarantee then gained a burst of eight | `live`, `keyframe_cost` | `2b4fad3` | Open: 1,140,875 bytes against a limit of 1,118,112. Each origin change may start a new burst |
| F5 | A viewer's End named an earlier frame than the publisher's End (9 of 38, 0 of 62), so it cannot detect a missed tail | `random` and `encoders`, `match_end`; intermittent | `55ff113` | Open. One partition of an origin from the relays suffices |
| F6 | If the origins restart after confirming End and before reporting it, tickets are still issued 40 s later | `encoders`, match `unqueried-end` | `544248e` | Open |
| F7 | As F6, with coordinators also cut off from the archive: the ended match gets a new epoch. Its frames are saved and replayable | `encoders`, match `unreachable-end` | `a09c786` | Open |

## Documents

These were met at `fcc002d`.

| | Omission | What the audit does |
|---|---|---|
| D1 | No timeout for a viewer's failover attempt or for state `connecting`. Two stuck attempts block all others | Closes an attempt after 1.4 s |
| D2 | No rule for closing a silent origin connection | Closes it after 3 s |
| D3 | JSON field types: `state` is a number in Accept and a string in ReplayInfo; `roots_newest` has none | Assumed a number for both, which failed every replay of the first run |
| D4 | Whether `match_ended` confirms an End whose echo was lost | Assumes that it does |
| D5 | A viewer's Report gets `forbidden`, but its Chunk and End get `bad_request` | Expects the observed codes |
| D6 | A flooding viewer was once closed without `rate_limited` | Repeats the probe ten times; it has not recurred |
| D7 | How and when coordinators learn of an End | Expects it within 40 s |

## Errors of the audit

- A paused node got SIGHUP when its process group was orphaned. The scenario then wiped that node, which held the only
  copy, and reported lost frames. Nodes now start with `setsid`.
- `saved_on_disks` expected a deleted match's frames, and `fast_viewer` expected those of a partitioned encoder.
- Stalls could follow each other for longer than the End timeout. They are now periodic.
- With one archive node left running, a 38 s outage made no gap, presumably because repair copied its frames. The
  scenario now stops all of them.
- `keyframe_cost` first allowed no burst. It follows the changed guarantee.
