# Browsers' delays after failed WebSockets

Status: current. Package: `web`.

## Problem

After 45 s of resets, Firefox's publisher needed 21 s to return, and after 200 s its player needed 24 s. Chromium needed 7 and 3 s.
The browsers' sources give the rules.

| Browser | Counts | Delay |
|---|---|---|
| Firefox | Failures per address, port and path, until one succeeds or 60 s pass after the delay | 0.2 to 0.4 s, times 1.5 per failure, up to 60 s |
| Chromium | Failed and aborted handshakes per process, over 2 to 4 minutes | Doubles with each failure per success, up to a random 1 to 5 s |

## Options

| Option | Outcome |
|---|---|
| A new path for each attempt | Not built. It avoids Firefox's count only, and Chromium's 5 s alone would miss the target. Released servers refuse other paths |
| Fewer attempts | Not built. Chromium needs about 18 s between them |
| An HTTP request before the next WebSocket | Chosen. Neither browser counts a failed request, so the retry interval stays short |

After two failed handshakes with a URL, the driver fetches that URL, and creates a WebSocket only once it gets an answer. The request uses CORS,
so that a proxy's 502 is no answer. It costs the server one more TLS handshake when it returns.

Two cases would never pass the probe. A page whose `connect-src` allows only `wss:` stops probing at its first policy violation, and has the browser's delays as before.
For a server that sends no CORS header, one WebSocket in 65 s needs no probe, which is just long enough for Firefox to forget the previous one.

The viewer's longest backoff was 8 s, which alone exceeded the target. It is now 3 s.

Firefox also connects only one WebSocket at a time to an IP address, whatever the port. A dial to a paused relay therefore delays a dial to another
relay at the same address, for up to the 8 s of its timeout. That follows from its source, and was not measured.
