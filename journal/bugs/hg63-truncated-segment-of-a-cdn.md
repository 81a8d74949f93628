# HG63: The browser's replay stayed on a CDN with a truncated segment

**Found by** an independent model tester, on the clients. The player was still reconnecting after 60 s, although the relays worked.

**Cause.** It parsed a segment after the request had succeeded, so the CDN stayed its preferred server.

**Fix.** Parsing is part of the request, and its failure makes the player ask the next server.

**Test.** "A CDN that truncates segments is left" failed before the fix.

**Rerun.** The tester's script passes in Chromium.

**Cost.** None.
