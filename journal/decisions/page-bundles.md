# Bundling the pages

Status: current. Package: `web`.

## Problem

Nodes served the browser code as about 45 uncompressed modules with `Cache-Control: no-cache`. A first visit to `/watch` took
49 HTTP requests and 227 kB, and a second visit repeated 48 of the requests. At a round trip of 100 ms, the first picture came
after 2.74, 2.74 and 2.94 s, because each level of imports waits for the one before, in the page and again in its worker.

The targets were 6 requests, 60 kB, no revalidation, and a first picture within 10 round trips plus the wait for the keyframe.

## Method

`TestBrowserFirstVisit` runs a new Chromium over TLS and a kernel link of 20 Mbit/s, against a match of 2.5 Mbit/s, on 8 cores.
`VISIT_ROUND_TRIP` sets the round trip. A proxy counts the requests and the bytes, with TLS. The wait for the keyframe lasts from
the relay's first message until the decoder gets a keyframe. It includes that frame's slow start: about 260 ms at a round trip of
100 ms, and 1.7 to 2.3 s at 500 ms.

## When to bundle

| Option | Result |
|---|---|
| Bundles in the repository, and a test that they are current | Not built. `go run` would serve old code between an edit and `go generate`, and every two changes to the JavaScript would conflict |
| At start-up | Not built. Every node would start 0.12 s later, also one that serves no page |
| At the first request | Chosen. That request takes 0.11 to 0.19 s, and the next one about 1 ms |

esbuild adds 5.8 MB to the binary of 60 MB, and 0.3 ms and 0.1 MB to package initialization. Bundling raises an idle relay's RSS
by 22 MiB. `debug.FreeOSMemory` directly after it returned only 4 MiB, because esbuild keeps each build for 250 ms. One second
later, it leaves 5 MiB.

## What goes into which file

The public listeners speak HTTP/1.1. A second request beside the first needs its own connection, which takes three round trips,
so the document, the script and the ticket must follow each other on one connection. The least is then 9 round trips: 2 for TCP
and TLS, 1 each for the document, the script and the ticket, 3 for the WebSocket, and 1 for the subscription. That holds only if
each response fits the congestion window.

The table gives the time to the first picture in round trips, less the wait for the keyframe.

| Layout, with compressed sizes | Server | At 500 ms | At 100 ms | At 100 ms with cubic |
|---|---|---|---|---|
| Style in the document (4 kB); page script, element and worker in one file (25 kB) | Coordinator | 10.3 | | |
| Style and page script in the document (9 kB); element and worker in one file (22 kB) | Coordinator | 9.7 | 10.5, 10.6, 10.8 | |
| The same, which was chosen | Relay | 9.8 | 10.9 to 11.3 in six runs | 11.3, 11.5 |
| The element in the document too (15 kB); the worker in a preloaded file (14 kB) | Relay | | 11.6, 11.6, 11.6 | 11.2, 11.2 |

In the first layout, the script took two round trips. Moving 4 kB into the document removed one, because the script shrinks while
the document's acknowledgements widen the window. bbr still paces the script over 0.45 round trips. The last layout was expected
to hide the element's start behind the worker's download and to reach 9.9. Instead the worker started 50 ms later.

The chosen layout has two more advantages. All pages share the one file that is named by its content, and a page uses only the
documented API of that file. A node of another release can therefore answer an unknown hash with its own player, which it marks
`no-store`, so a rolling upgrade behind one name breaks no page. The worker is a string in that file, which removed the player's
retries of the worker's download.

## On a slow link

At 800 kbit/s and 150 ms, `tuvalo-bench playback` gave these medians of four visits: the document has arrived at 0.62 s, the player at 1.15 s, and its worker
runs at 1.23 s. The two files have 42 kB, so 0.42 s of that is their transfer and 0.6 s is four round trips. The first picture came at 4.9 s, 2.8 s after the relay's first message.

| Option | Gain | Why it was not kept |
|---|---|---|
| `<link rel="modulepreload">` for the player | 27 ms, measured | It is requested while the only connection is busy, so a browser may start a second handshake |
| Brotli | 4.8 kB, or 48 ms | Not built. It needs another dependency |
| The player in the document | One round trip | Not built. Every later visit to another match would download it again, for 0.32 s |
| A worker from the document that opens the WebSocket | About 0.4 s | Not built, for the reason below |

## Result

A first visit takes 4 HTTP requests (document, player, ticket and title), 2 WebSockets and 37 kB. A second visit within ten minutes
makes only the two API requests. At 100 ms, the first picture comes from a relay after 1.35 to 1.39 s.

The network's share is 9.5 round trips with bbr. Chromium and the TLS handshakes add 110 to 150 ms, so the target of 10 holds at
500 ms and is missed by about one round trip at 100 ms. The test asserts the whole round trips of each step, because a first version
that asserted the total time failed on a busy machine.

Two ways to save another round trip were not built. The document could get the ticket and open the WebSocket in a small worker while
the player loads, but the player would then have to adopt a worker, a ticket and a socket, which is a second way to start a session
that only these pages use. With HTTP/2, the ticket could share the player's round trip, but the player would still have to adopt it.
