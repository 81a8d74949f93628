# BP70: `too_slow` alternated with `reconnecting`

**Found by** a model that ran the end-to-end tests in a loop. `TestBrowserKeepsOneStateOnCollapsedLink` failed in 3 of 18 runs, with the states `reconnecting`, `too_slow` and `playing`.

**Cause.** On a collapsed link, the relay closes a connection whose acknowledgements stall, and the player closes one whose frame is late. A subscription without a connection has no level,
so the player showed `reconnecting` until the next connection opened, and then `too_slow` again.

**Fix.** The player keeps `too_slow` for 5 s without a connection, which covers the longest backoff of a dial. Go viewers have no such state for display.

**Test.** "a link stays too slow for the duration of a redial" in `web/test/live-source.test.js`.

**Cost.** A viewer whose link is too slow sees `reconnecting` up to 5 s later in a real outage.

In that test, `too_slow` also appeared late. That is [BP84](bp84-simulated-link-keeps-closed-backlog.md).
