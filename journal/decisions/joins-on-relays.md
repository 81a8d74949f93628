# Answering joins on relays

Status: current. Package: `internal/joins`.

## Problem

In the run of the whole peak on `3c65ee8`, one coordinator died during the joins, and the other two collapsed. A ticket on a new connection
cost a coordinator 0.79 ms, and a first visit to `/watch` 7.0 ms, so 7,800 real visits per second would need 54 cores. Each refusal closed
its connection, and the client then tried every coordinator, so retries multiplied the handshakes.

## Options

Only the last was built. The other rows are reasoned from the measurements here and in [placement.md](placement.md).

| Option | Cost at 8,000 joins per second | Balance | Without coordinators |
|---|---|---|---|
| More coordinators | 54 cores with the pages of that time, idle between peaks | Exact | No joins |
| A CDN caches one ticket per match | One request per match, cache node and second | Everyone who joins within the cache's lifetime gets the same five relays. A relay has room for about 320 viewers of a match, so a lifetime of 1 s needs 25 variants of the headline's ticket, and someone must rotate them | Until the entry expires, or with stale-if-error |
| The game's backend caches a ticket per match | The same, and the viewer saves a connection | The same. It could shuffle the five candidates, which holds 1,600 viewers per ticket | For as long as it keeps the ticket |
| **Relays answer from a snapshot** | Spread over the relays: 67 joins per second on each of 120 | Each viewer gets its own ticket | Yes, for the matches in the last snapshot |

A CDN would also have to verify tokens, or it would serve routes and lists to anyone. A backend that caches tickets is the cheapest of all for small matches,
and it needs nothing from us, because tickets do not expire. It cannot be the only way: it fails on the one match that matters, and each operator would have to build it.

## Results

`experiments/join-storm`, with one generator and one relay on each of three 8-core virtual machines, and three coordinators on a fourth. Each join
has a new TLS connection. The loads alternated, for 15 s each.

| Joins per second | Served | Cores used by the three coordinators together |
|---|---|---|
| 0 | | 0.163, 0.202, 0.161 |
| 8,000 | All 360,000, with a p99 of 15 to 858 ms | 0.181, 0.182, 0.232 |

The means differ by 13%, which is less than the idle runs differ from each other. No join reaches a coordinator.

| A relay's CPU per join | Ticket | With the page and the player |
|---|---|---|
| Those machines, 500 per second | 2.2 to 3.0 ms | 3.2 to 4.3 ms |
| Those machines, 2,667 per second | 1.3 to 1.4 ms | |
| One core of a busy 32-core machine, 600 per second | 1.2 to 1.3 ms | 1.4 to 1.5 ms, near saturation |

Chromium's first visit at a relay is four requests and 37 kB. A mostly idle process pays for waking its threads, so the figures fall with the load.

`joins_without_coordinators` passed three of three runs on a 32-core machine. The crowd's p99 time to the first frame was 732 to 753 ms.

**What it costs.** A join now takes two of a relay's handshakes instead of one. In `joins`, without standbys, one relay core passed with 800 joins per
second before. Now it passes with 500 and fails with 600. `tuvalo-bench capacity --baseline` gives an older release its tickets from the coordinator,
on cores that are not counted, so that comparison favours the older release.

## The snapshot

Sending every viewer count and quality each second would be about 400 kB per relay at 2,000 matches, by estimate. Large changes of a count are sent at once, because
placement needs them, and the rest for 100 matches per second. With its heartbeats, the busiest relay's control traffic is 10 kB/s in the simulated peak, and
31 kB/s at ten times the peak. There a coordinator's rises from 3.6 to 11 MB/s.

Updates are not part of the heartbeat's reply. That would add up to a second of age, send each relay three copies, and let a full snapshot delay a heartbeat.

Coordinators do not cache interrupted matches, because only retention limits their number. The snapshot has those with viewers, at one batched etcd read
per second. The first viewer of any other is forwarded.

Requests are forwarded to the internal listener. A coordinator's public URL may be a load balancer that now points at the relays, and its certificate
may not be one that a relay can verify. Only a coordinator that lacks the internal path is asked there, which was checked against `3c65ee8`.

## What remains

Viewers who poll for a match that does not exist are forwarded, because a snapshot cannot prove absence. Each relay limits that to eight requests
at a time per coordinator. Replay tickets are forwarded too.
