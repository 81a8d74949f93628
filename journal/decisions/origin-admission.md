# When an origin refuses a match

Status: current. Package: `internal/origin`.

## Problem

An origin accepted every encoder. Past its capacity it fell silent, encoders moved and resent, and no match was served.
`experiments/encoder-ramp` starts unwatched matches of 150 kbit/s and prints, every 2 s, the frames saved within 500 ms as a share of
those written. Frames cross the intervals, so the share can exceed 100%. Each row is one run.

## The signal

Measured CPU use was the first guess. On one core it was 49% with 100 matches and 89% with 500, but saving suffered only near 1,000,
because passes batch more as the load rises. At 2.5 Mbit/s it suffered near 600. The costs in `admission.go` are rounded from those
two limits. Their split between connection and match, and the cost of a subscription, are estimates.

## Two origins with one core each; 3,000 matches within 4 s

| Build | Running | Saved in time from 4 s on |
|---|---|---|
| Before | 3,000 | 0 to 5% |
| Estimated CPU up to 60% for new matches and 90% for failovers; read delay | 2,332 | 72%, then 0 to 27% |
| Up to 50% and 75%; a match counts from Accept; handshakes yield to the read loop. Chosen | 967 / 951 | 92 to 106% / 99 to 101% |

The last row's three changes were not measured apart. In the second row a match counted only from Activate, which a loaded origin
reads late, and each excess encoder then retried as a running match.

Killing one of the two full origins left the other at its limit for failovers, and 86 to 90% of all frames were saved in time. The
other encoders keep retrying, with eight times the usual backoff: at the usual one, their handshakes would cost as much as their frames.

## Four origins that share one core

| Build | Offered, at about 100 a second | Running | Saved in time from 10 s on |
|---|---|---|---|
| Before | 2,000 | 2,000 | 0 to 2% |
| Read delay only | 1,500 | 1,349 | 57 to 105% |
| Also the share of its runnable time in which the process ran. Chosen | 2,000 | 835 / 755 | 96 to 106% / 18 to 101% |

The second run of the last row overlapped seven other experiments. The read delay stays low until the capacity is reached, so it
warns too late. The scheduler's statistics warn early, but they underestimate what a mostly idle process could get. That limit
therefore keeps no room for failovers. `wide_tree` and `many_encoders` passed without a refusal.

## What remains

- An origin that loses its CPU after it has admitted its matches sheds none of them, so all suffer.
- Only the publisher knows whether its match is new. One that omits `starting` is refused by the coordinators a second or two
  later, or at the limit for failovers. So is an encoder that asks for a second epoch after a refusal.
