# Shrinking the live path

Status: current. Package: `internal/stream`.

The live path is `internal/stream`, `internal/node` and `internal/relay` without replays and tests. It had grown from 9,753 lines to 9,903.
`deadcode` found only the simulation's engine, and a search for repeated lines found almost nothing, so the savings came from reading.

| Change | Lines removed |
|---|---|
| One loop reads WebSocket frames for handshakes, sessions and `wsconn`. It adds 9 lines on balance to `netio` | 48 |
| The engine owns its accept loops | 39 |
| A stream has one fixed group per event loop, instead of two maps and a mutex | 37 |
| Unsigned flags instead of range checks, and no nil checks that only tests needed | 34 |
| Load and metrics without intermediate types | 32 |
| One timer in the bitrate controller, one sample in the viewing meter, one eviction in the ring | 24 |
| One middleware for four HTTP checks. It adds 11 lines to `httpapi` | 15 |
| The ring's own mutex, typed descriptors, and methods with one caller | 20 |

No change was meant to alter speed, and none was timed. Two options were rejected without being built. Serving WebSocket handshakes with `net/http`
would save an estimated 45 lines, but would change accept errors, header limits and drains during a reconnection storm. Reading
`Subscribe` with `wsutil` would need a second copy of the decoder's checks.
