# WA94: The browser's replay could poll its timeline twice

**Found by** a model, reading the player. Two pollers doubled the requests, and could both append the same segments.

**Cause.** A reload started a poller whenever an interrupted match had become live again. If an earlier reload had found the
interruption, the first poller could still be waiting.

**Fix.** A reload starts a poller only if none is running.

**Test.** "An encoder that fails and returns between two polls starts no second poller" counted 20 requests in 10 s before the fix.
It was not reproduced in a real browser.

**Cost.** None.
