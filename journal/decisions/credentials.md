# Credentials

Status: current. Package: `internal/auth`.

## Problem

One command must create everything for mutual TLS and tokens, 120 relays come and go, and relays are the most exposed
hosts. These are design choices; only their handshake cost was measured (`tls-handshakes.md`).

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Certificate per | Role. etcd can then refuse relays, and a new relay needs only a copy of a directory | Node: needs the authority's key for every new host, and gains little without revocation. Cluster: a relay could join etcd |
| Name that nodes verify | One fixed name, in a private authority | The dialed host: every new address would need a new certificate |
| Keys for tokens and assignments | Two. The backend holds one and coordinators the other | One: a coordinator could mint admin tokens, and a backend could invent epochs |
| Reload trigger | Compare the file contents on use, at most once a second | SIGHUP: one more step to forget. Modification times and inotify: both miss some symbolic link swaps |
| Certificate and key | One file, replaced by rename | Two files: a reader can see a new certificate with the old key |
| Browser origins with tokens on | Any | An allowlist: without cookies it protects nothing, and it would break the first embed |
| HTTP connection limit | Close the longest-idle connection | `netutil.LimitListener`: idle connections would block every new client |

## Outdated token keys

A relay with an old `token.pub` was ready, got tickets and refused every viewer. The manual caused it: it rotated the key on the
hosts, so each host added later got the old key from the credentials directory. The test now runs the manual's own commands.

| Option | Verdict |
|---|---|
| A node needs every key that a coordinator has | Rejected. Adding a key on a coordinator first makes every relay unready |
| Coordinators send their keys to the nodes | Rejected. A coordinator could then make every node accept its own admin tokens |
| A node needs the keys of unexpired tokens that got a ticket or grant | Chosen. Tickets and grants are also filtered by the presented token's key, which covers the first request with a new key |

If no relay is up to date, the outdated ones get the tokens that they can verify. Otherwise removing an old key from the
relays before the coordinators would stop all joins.

`aud` is checked only if present, as RFC 7519 requires. Requiring it would have invalidated every issued token.

## Remaining weakness

Servers check a caller's role, but callers do not check a server's. `docs/security.md` states the consequence.
