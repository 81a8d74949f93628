# The cost of admitting a viewer

Status: current. Package: `internal/stream/listener`.

## Problem

A relay crash sends 8,000 viewers to other relays at once. Each costs a TLS handshake, a token check and a route check,
on cores that are also serving frames, and the freeze must stay under a second.

## Measurements

`taskset -c 17 go test -run xx -bench . ./internal/auth`, three runs on one core of a busy AMD EPYC guest, Go 1.26.8.
The handshake runs over a pipe with an ECDSA P-256 certificate and no intermediate; the figure is the server's time
outside `Read` and `Write`. Other work ran on the machine, so only the ratios matter.

| Step | Server µs |
|---|---|
| Handshake, X25519MLKEM768 (Go's default) | 414, 362, 360 |
| Handshake, X25519 | 290, 299, 255 |
| Handshake, X25519, resumed from a ticket | 237, 208, 246 |
| Token (ES256) | 126, 111, 127 |
| Route (Ed25519), verified each time | 120, 64, 112 |
| Route, cached | 0.6, 0.6, 0.6 |

## Options

- **X25519 without the post-quantum hybrid** saves about 70 µs by itself. Chosen for public listeners: they carry video
  that many people watch, and tokens that expire. Internal connections are few, and keep the hybrid.
- **A cache of verified routes** saves about 110 µs by itself. The first version had none, on the guess that a signature
  check was small beside the handshake. It was a fifth of the total. Ed25519 signatures are deterministic, so every
  coordinator gives every viewer of an epoch the same string. Chosen.
- **Session tickets with a key shared by all relays** would save about 50 µs, because TLS 1.3 resumption still does the
  key exchange. But clients look up tickets by server name, and a failover goes to another name. It would also put one
  secret on every relay. Rejected; tickets are off.
- **HS256 tokens** would remove most of the token's cost, but every relay could then mint admin tokens. Rejected without
  measuring. Tokens differ per viewer, so a cache on the new relay would never hit.

By the medians, a viewer's admission went from 600 µs to 417 µs of cryptography.

## A second round

One Zen 5 core passed `joins` at 500 per second. Each join there has three handshakes, because its ticket takes one. In percent of the core:

| Kernel's packets | X25519 | Other TLS, and the upgrade | Tokens | Collections | net/http | Stack growth | Video and the rest |
|---|---|---|---|---|---|---|---|
| 21 | 12 | 23 | 11 | 10 | 4 | 3 | 16 |

- **Verified tokens are cached after all.** A [join in one connection](join-in-one-connection.md) checked its token twice on the same relay. A hit still checks the expiry, the key, the scope and revocations.
- **A handshake grows its stack once,** at its start, instead of several times deep in `crypto/tls`.

Two alternating pairs of trials could not resolve these gains, because the core's speed varied more.
