# Telling a policer from viewers' own links

Status: current. Package: `internal/stream/overload`.

This continues [overload-controller.md](overload-controller.md#uplink). All runs were on 8-core virtual machines,
some with two or three small scenarios at once.

## Problem

Traces of every TCP_INFO reading on `cd6b062` showed three wrong estimates:

- In `own_links` with seed 3, one keyframe overflowed the short queues of all 30 viewers of a relay. The relay took its
  own demand, 78 Mbit/s, for a policer's rate, and held 43 viewers where 55 are expected. Single windows of
  `distant_joiners` had the same majority.
- When the viewers of `fast_viewers` vanished without closing their sockets, the estimate fell below 1 Mbit/s, and
  replays were refused for over a minute. The likely cause is that retransmissions to dead peers counted as policing.
- A policer of 30 Mbit/s that viewers filled gradually read 18, and the relay shed down to 6 viewers where 10 fit.

The first guess was that `own_links` loses frames because of such an estimate. It does not: the viewers that miss frames
have 2% loss and round trips of 167 to 196 ms, joined 2 to 4 s earlier, and are on a relay without any estimate.

## Options

The second column is `public_policer` with `kernel_link: true` and seeds 1 to 3. On simulated links, that scenario also
passed with the second row, so it does not show this fault.

| Rule | Frames missed behind a policer | False policers |
|---|---|---|
| `cd6b062`: most viewers are delayed and lossy for 250 ms | 0 in six runs | In one of four runs of `own_links` |
| Loss counts only within 10 ms of the least round trip, and shedding needs a backlog of 400 ms | 2,638, 717, 2,736 | No refusal in four runs |
| The same, with a backlog that cannot be negative | 26, 248, 82 | Not run |
| 10 ms, without a backlog | 991, 73, 1,403 | Not run |
| Chosen: 50 ms, two windows, and a backlog of 100 ms. Loss without any acknowledgement does not count | 0, 0, 0 | No estimate in six runs of `own_links` and four of `distant_joiners` |

On recorded traces, 10 ms separated the cases almost perfectly. On a busy machine, most verdicts behind a real policer
then counted no loss. A missed policer is the worse error: it also lowered the match's bitrate.
A backlog of 400 ms comes too late, because viewers begin to leave and the demand falls with them.

The chosen rule has little margin. Viewers' own queues reached a backlog of 104 ms once, in a window that failed another
condition, and real policers reached 145 to 531 ms. The backlog is computed from reservations, so it also grows
while a stream is below its mean rate.

## A policer that viewers fill gradually

It still costs frames. The test is `public_shaper` on kernel links, with a policer of 100 Mbit/s and a bucket of 1 MB,
20 early viewers, and 60 that join within 25 s. There is no second relay, so a viewer that is shed misses all later frames.

| Seeds 1 / 2 / 3 | Early viewers missed | Later viewers missed | Estimate, Mbit/s |
|---|---|---|---|
| `cd6b062` | 0 / 189 / 753 | 5,680 / 4,867 / 5,660 | 96 / 102 / 95 |
| Chosen | 0 / 0 / 0 | 11,127 / 2,751 / 4,229 | 65 / 75 / 95 |

The estimate is worse when it comes from the two windows after a keyframe, which mostly retransmit bytes that were
counted before. Including the preceding window would have given 103 to 107 on those traces. But it overstates a sudden
limit: the fluid model kept 57 viewers where 50 fit. It was not kept.

## Random loss that looked like a policer

4.6 s of 25% loss to all viewers made a relay infer an uplink of 7 Mbit/s and shed viewers. 70 s later, with no viewer left, it still throttled or refused replays.

At first the two cases are the same: most viewers lose packets without a queue, and fall behind. They differ after the shedding. A policer
passes the same rate to fewer viewers, whereas under random loss each viewer's rate stays low, so the total falls, and the relay sheds again.

| Option | Outcome |
|---|---|
| A first estimate expires soon, and only a repeated one lasts | Not built. Viewers who were shed keep asking, so every real policer would cost frames twice |
| Stop shedding once the loss is known to be random | Not built. The viewers are losing frames, and another relay may have no loss |
| Chosen: three lossy windows in a row below half of the episode's highest estimate make the limit expire 4 s after the loss | In the fluid model the limit is gone 5 s after the loss, with 20 and with 1,000 viewers, and a real policer's is kept |
| Also chosen: replays ignore a learned limit while there is no subscriber | The limit protects live viewers, and TCP adapts a replay to the link |

A loss that ends within about a second of the shedding still looks like a policer that the shedding has satisfied, and keeps the long lifetime.
