# Optimizations that were removed

Status: rejected. Package: `internal/stream/fanout`.

Five mechanisms each gained a few percent in an isolated measurement, or nothing, and none showed a gain in a whole capacity
search. With real round trips the kernel's TCP dominates the profile, so their share is smaller still. All five are in `8af61b8`.

| Mechanism | Files at `8af61b8` | Its isolated gain | Its cost |
|---|---|---|---|
| Prefetching | `internal/prefetch` | 4 to 5% of a session's run ([event-loops.md](event-loops.md)); 18% of the load generator in `wide_tree` | Reflection into `crypto/tls`, `unsafe`, `go:norace`, and arguments in four packages |
| Work stealing | `internal/fanout/loop_linux.go`, `sessiontable_linux.go` | None | A mutex, batches and four slot states, where one goroutine now owns its sessions |
| The eventfd yielder | `internal/fanout/yield_linux.go` | Within the noise | It relied on the order in which the Go scheduler polls |
| The reserved file table | `internal/tuning/filetable.go` | Only in a process's first burst of connections ([reconnection-storm.md](reconnection-storm.md)) | |
| Huge pages for the heap | `internal/tuning/tuning_linux.go` | 6% of lightly loaded relays' CPU ([wide-tree.md](wide-tree.md)) | It relied on the Go allocator's address order |

The yielder later returned, as `rawsocket.Yielder` and with a test of that order ([write-schedule.md](write-schedule.md)).

The product also had two epoll wrappers, two non-blocking adapters beneath `tls.Conn` and three WebSocket header encoders.
It now has `rawsocket.Poller`, `rawsocket.Conn` and `wsframe.AppendHeader`.
