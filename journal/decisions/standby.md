# The standby connection

Status: current. Package: `internal/session/subscription`.

## Problem

A cold failover takes detection, four round trips of handshakes and TCP's slow start. On kernel links that exceeded the frames'
2 s for most viewers beyond 200 ms, and a crash sent thousands of handshakes to the surviving relays at once. Viewers also
reconnected for their own link's loss and queue, because silence was all they could see.

## Who gets a standby

`distant_failover` (320 viewers on kernel links, three relay faults) with seeds 1 and 2, on an idle 8-core machine. The last
column is `resume_8000_settled` with 3,000 viewers within 50 ms, on the same machine.

| Standby | Frames missed | Worst freeze in ms, within 60 ms; beyond 250 ms | Handshakes, seed 1 | Connections of the busiest relay | Worst freeze of 3,000 |
|---|---|---|---|---|---|
| None | 5,308, 4,686 | 748, 731; 3,002, 3,202 | 837 | 202, 179 | As in the next row |
| Beyond 150 ms | 0, 0 | 741, 734; 1,217, 1,217 | 985 | 247, 254 | 897, 972 |
| All, without warm-up | 337, 1,695 | 595, 592; 1,239, 1,236 | 1,244 | 320, 320 | Not run |
| All (chosen) | 0, 0 | 583, 587; 1,227, 1,220 | 1,239 | 320, 320 | 205, 285 |

Distant viewers need the standby to keep their frames. Near ones need it only because there are many of them.

Its price is one more handshake per join, twice the descriptors, and memory. The live heap is about 9 kB for a viewer and 7 kB
for a standby, of which crypto/tls holds 6 kB. With 6,000 viewers, the pair took 33 KiB of RSS at `GOGC=100` and 25.8 KiB at
the relay's 50. The target was 25.

## The probe

The plan was to let Resume be the probe, and to close the standby if the old connection spoke first. It missed 1,565 frames
in `distant_failover`. Healthy distant connections were silent for up to three round trips, probably while bbr measured its least
round trip with a window of four packets. Each false alarm used up the standby, and a timeout that adapted to such gaps reached 1 s.

A Ping as the probe costs a round trip, and a false alarm costs nothing. Warm-up wins that round trip back and more: once, the
relay sends up to 120 kB of padding, and bbr keeps the window while the connection is idle.

| Also tried | Outcome |
|---|---|
| Leave a starved relay without a Ping | 2 more of 4,000 simulated seeds lost frames |
| Report `starved` at 400 ms of lag instead of 420 | In 1 of 4,000 seeds a relay was starved for 5 ms, and a viewer moved to its throttled parent |
| Any message on the standby is its answer | Padding delayed a dipping link and then counted as the answer. About 1% of such viewers moved; now 0 of 700 |
| A relay tries its second parent after 100 ms | Near viewers froze for 748 ms in one of six seeds, when their standby's relay had to fetch the match. It now waits 50 ms |

## Lag as a reason to move

Viewers first shared the relays' source lag: at 450 ms they moved, unless the standby's Pong was late too. Since a saturated
relay sheds viewers itself, that gained almost nothing, so it was removed. Commit 818aba1 has it.

| Scenario | With the rule | Without |
|---|---|---|
| `saturated_relay`, `saturated_relay_joins`: frames missed | 0, 0 | 0, 0 |
| `saturated_relay` with a queue of 1 s, two seeds: frames missed | 0, 0 | 13, 0 |
| `large_keyframes`, no fault: moves of 230 viewers | 38 | 0 |

For relays, the delivery level used to stand for skipped frames, and stayed low for seconds after a throttle. A skipped frame
now counts only until it expires. A relay that seemed to alternate between parents had two links open for 2 s, and
logged whichever delivered each frame first; that was found by reading the code.

## Own link

`phone_networks`, reconnections per group of 75. The first column has the standby with the earlier scheduler, whose resets were most
of them. Its run was invalid, because the load generator lacked CPU.

| Group | Earlier scheduler | Now |
|---|---|---|
| Wi-Fi, 1% loss | 44 | 0 to 1 |
| Varying, 3% loss | 528 | 2 to 7 |
| Outages of 2.5 s | 271 | 48 to 64 |

The median phone's longest freeze is still 4.6 to 4.8 s, although most keep their connection. It is the worst of about four outages, each of
which follows a phase below the base layer's rate, and ends with the wait for a keyframe and its transfer.

A link that collapses to 50 kbit/s shows `too_slow` after 2.2 to 2.4 s in Chromium. A Go reader that takes 60 ms per frame sees ages up to 1.2 s.

## Drawing every frame

Behind a round trip of 250 ms, Chromium at first left 36 of 245 frames undrawn. Its worker kept only the newest picture while the
page held two, which discards pictures of any burst. It now waits for the page, unless that takes no picture for 200 ms.
