# Removing a viewer

Status: current. Packages: `internal/cluster/revocation`, `internal/coordinator/revocations.go`, `internal/stream/fanout/revocation.go`.

## Problem

A token is checked when a connection starts. A banned viewer whose token lasted 6 s still played 50 s later. A ban has to
close live, standby and replay connections on all relays within 3 s, survive restarts, and cost nothing per frame.

## How the list reaches relays

| Option | Why not, or why |
|---|---|
| Close a connection when its token expires, and have clients renew it in-band | A ban takes as long as the token's lifetime. 3 s would mean 100,000 signatures a second at the peak, and existing clients would be cut off |
| The join snapshot | A relay follows one coordinator, and needs 3 s to notice that it is paused. The update after that is up to 1 s old |
| The whole list in each heartbeat reply | Up to 360 kB, three times a second for each relay |
| **Changes in the heartbeat reply** | A relay asks every coordinator once a second, so one paused coordinator delays nothing. An unchanged list costs 50 bytes in the request |

A version is random, and is stored with its change in the same transaction. etcd's revisions would repeat after a loss of its data.
A coordinator that has seen the relay's version sends the changes since. One that has not cannot tell whether the relay is behind it or
ahead of it, so it sends the whole list only after a linearizable read. A relay without a list takes any coordinator's, which may come from
`live.json`, so that a restart without a quorum forgets nothing. Until then it refuses subjects with `unavailable`.

## Where it is enforced

`AuthorizeToken` and `VerifyURLToken` check it, which covers tickets, subscriptions and replays in two lines. After a change, each event loop
looks up each of its sessions once. A session is checked again when it enters its loop, because its handshake may have been authorized before
that pass. A session's run tests one more boolean.

Signed replay URLs were shared by all viewers, so they could not be revoked. A relay's URL now carries a hash of the subject. The relay's own
cache is keyed by the match, and loses nothing. The URL of `--replay-url` stays shared: with a subject, a CDN would store each recording once per viewer, and
would still answer from its cache without asking.

## Measured

Three coordinators, three relays and the clients shared three cores, with TLS. The list had about 10,000 subjects.

| Question | Result |
|---|---|
| From the API's answer until all three relays had closed the subject's connections | 0.15 to 0.60 s in five runs, and 0.46 to 0.87 s in five runs with one coordinator paused |
| Revocations per second from eight clients | 280 with an empty list, and 85 with a full one, because each change copies the list |
| Firefox playing an RTMP stream, after the loss of a relay, an archive node and an origin | It showed the removal after 1.1 s |

## Smaller choices

- **A new code, `revoked`.** With `forbidden`, the pages would ask for another token, and the player could not name the cause.
- **Only viewing is revoked.** An operator who revoked the subject of their own admin token could otherwise not lift it.
- **Expired entries are deleted by later changes,** a day after their end or when the list is full. A periodic sweep would let one coordinator whose clock is ahead lift every ban.
- **Late requests** are ordered by the existing refusal guards. A lifted revocation therefore needs no tombstone, and changes of different subjects do not make each other stale.
