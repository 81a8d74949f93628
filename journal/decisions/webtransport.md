# Why the last hop stays on TCP

Status: current. Package: `internal/stream/socket`.

## Problem

Handling TCP's acknowledgements takes 40% of a relay's time, and TCP cannot abandon a frame that it has accepted. QUIC clients acknowledge less often,
and a sender can reset a stream. The guess was that WebTransport would double the viewers per core and serve weak links clearly better. It does neither.

## Options

[`experiments/webtransport`](../../experiments/webtransport/README.md) has a sender of 1,500 lines, a quic-go server, a load generator and the raw results.
Chromium 156 and Firefox 153 received correct checksums from the sender. All systems alternated on one core of a busy host, where identical runs differed by up to 55%.
TCP is the product before its record sealer and acknowledgement filter. USO is UDP segmentation offload.

| | TCP | Own sender, USO | Own sender, no USO | quic-go 0.67, USO |
|---|---|---|---|---|
| µs per fast viewer and second, three frames per burst | 628 / 840 / 623 | 429 / 494 / 353 | 650 / 805 / 542 | 2,117 / 2,153 / 2,010 |
| µs per phone and second | 1,057 / 990 / 843 | 613 / 707 / 500 | 977 / 656 / 630 | 2,083 / 2,207 / 1,923 |
| Mixed viewers on one core, about | 1,500 | 2,300 | 1,750 | |
| A phone's frames/s at 0% / 1% / 3% loss | 16.1 / 15.3 / 14.5 | 15.9 / 15.8 / 15.4 | | 15.3 / 8.1 / 3.3 |
| A phone's median first frame in s, at those losses | 2.0 / 2.2 / 2.5 | 0.8 / 0.9 / 1.0 | | 0.8 / 0.9 / 1.1 |

quic-go ran with 300 viewers instead of 700 to 1,000, which overstates its cost somewhat. Only TCP's first frame includes a ticket request.

QUIC saves about 200 µs of packet input per viewer, and segmentation in software takes most of that back. The sender lacks ingest, tokens, reports and the full
scheduler. With their cost, we estimate 1.35 times TCP's viewers with USO, and 1.05 times without. It also ignores loss as a sign of congestion, which flatters it on lossy links.

## Decision

TCP stays.

- quic-go costs 2 to 3.4 times the CPU, and its loss-based congestion control fails on lossy links.
- A production sender would need an estimated 6,000 lines of security-critical code, and all the TCP code would remain as the fallback. RFC 9308 reports UDP blocked on 3 to 5% of networks.
- The gain needs USO, which the drivers of AWS ENA and Azure MANA lack. No physical device was measured.
- Safari reportedly stalls after 16 MiB, or 54 s of this video (WebKit bug 319818). We could not test that.
- The two clear gains are available on TCP: dropping superseded acknowledgements, and a join on one connection.

Reconsider it when Safari works and the relays' devices have USO.
