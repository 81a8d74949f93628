# Why lossy viewers are expensive

Status: current. Package: `internal/stream/socket`.

## Problem

`lossy_audience` held 480 viewers per provisioned core, half of `main_job`'s. With 2,100 viewers the first failure is the wired viewers' p99 (102 ms on `6194cdb`),
because the survivors' cores are full. Half of their time is in interrupts. Admission refuses viewers only at higher counts.

Profiles and TCP's counters show why. Nearly every phone overflows its queue when its link slows, and is then [paced in bursts of two segments](driving-tcp.md).
Each burst costs a system call, a timer interrupt and a visit to a cold socket, and a phone is sent over 100 packets a second. It also returns
about 100, because a receiver acknowledges every segment behind a missing one.

## Options

`experiments/lossy-viewers/one_relay.yaml` ran with `TUVALO_COALESCE_DELAY=75ms`, five variants at a time on separate cores of an idle Zen 3 machine.
The relay had the acknowledgement filter at XDP, and no VAES. The mean viewer is a third each of wired, Wi-Fi and phone.

| Change | µs per viewer and second | Phones' efficiency | Outcome |
|---|---|---|---|
| None | 1,478 to 1,541 in six runs | 0.73 | |
| **Bursts of a third of the queue that the latest overflow showed, up to 40 ms** | 1,230 / 1,271 / 1,241 | 0.73 to 0.74 | Kept: 17% less |
| The filter also thins selective acknowledgements under bbr | 1,465 / 1,543 / 1,469 | 0.72 to 0.73 | No gain, because paced phones are not filtered. Wi-Fi's p99 rose from 112 to 127 ms |
| Both, and the filter thins paced phones | 1,174 / 1,156 / 1,138 | 0.71 | 7% less than bursts alone, for 2.5 points. Not kept |
| A lossy phone runs only at an Ack or after 60 ms, and not for each frame | 1,483 / 1,470 / 1,437 | 0.69 to 0.71 | Rejected |
| No `SIOCOUTQ` beside `TCP_INFO` | 1,529 / 1,556 / 1,442 | 0.73 | No gain |
| All of them | 1,068 / 1,085 / 1,128 | 0.69 | With bursts of 25 ms, 1,093 to 1,135. With 60 ms, 1,048 to 1,089 |

The patch `git show 840b0266:experiments/lossy-viewers/thin-sacks.patch` applies to `88be0893`, and is the filter's part of the third and fourth rows. It ran only in these trials, and has no tests.
The first guess was that acknowledgements and `TCP_INFO` were the cause. It was the pacing. Bursts for links that may be fast saved no packets,
and a fixed 40 ms saved 12% more packets, but would overflow short queues.

## Result

These are single trials on four relays with the sealer and the filter at tc, alternating on that machine.

| `lossy_audience` | Without bursts | With bursts |
|---|---|---|
| 2,500 viewers: wired p99 in ms, phones' efficiency | 196, 0.49, while the hypervisor withheld 4.9% | **99, 0.65: passed** |
| 3,000 viewers | 232, 0.43, and 4 refusals | 189, 0.54 |

`short_queues` and `token_buckets` pass with and without bursts, with no late frame, and each efficiency is within 0.002.

So a provisioned core has carried 625 viewers once, about 1.3 times the 480 of an earlier search. **The target of twice is missed.** Interrupts still take half of a full core,
and a profile puts most of them in TCP's input. The filter is disarmed during each repair of a loss, and thinning those acknowledgements costs frames.

## A second attempt

[Profiles on a Zen 5 core](kernel-time.md) put a lossy phone at 2,000 µs per second, three times a viewer on Wi-Fi. The target of 960 viewers per provisioned core needs about 1,100.

| TCP input | Timer interrupts | Sending | Forwarding | User code | Polls and the filter | `TCP_INFO` and `SIOCOUTQ` | Other |
|---|---|---|---|---|---|---|---|
| 460 | 340 | 310 | 200 | 310 | 120 | 100 | 160 |

A phone repairs a loss 1.2 times a second, for about a round trip. It then gets 44 selective acknowledgements per second. Dropping all of them would save at most 200 µs
of input, or 7% of the audience's time, and the trials above lost 2.5 points for about that much. **So thinning them is rejected for good.**

The guess was that the other acknowledgements can be thinned for free, with a hold of one burst, if each read of `TCP_INFO` arms the filter again.
The patch `git show 840b0266:experiments/lossy-viewers/thin-paced.patch` does that to `f0402834`. Each row is one run with 120 phones and the same seed.

| Hold | Packets that TCP gets, per phone and second | Packets sent | Pacing timers | Efficiency |
|---|---|---|---|---|
| None | 102 | 58 | 34 | 0.732 |
| 20 ms | 76 | 60 | 35 | 0.724 |
| 40 ms | 71 | 59 | 35 | 0.723 |

That saves about 6% of a phone's time and costs 0.8 points, so it was not kept either. Timers and small packets remain, and they are 40% of the cost.
The relay could release bursts from its own loop instead, which would avoid about half of the timers (9% of a phone's time, estimated). No combination of these reaches the target.
