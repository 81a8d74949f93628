# Credentials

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

## Remaining weakness

Servers check a caller's role, but callers do not check a server's. `docs/security.md` states the consequence.
