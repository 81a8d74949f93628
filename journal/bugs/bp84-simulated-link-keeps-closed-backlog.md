# BP84: With `simulate-kbps`, a closed connection blocked the link for half a minute

**Found by** a model that ran the end-to-end tests in a loop. `TestBrowserKeepsOneStateOnCollapsedLink` waits 60 s for `too_slow`, which took up to 43 s.
Until then the player alternated between `reconnecting` and `waiting`.

**Cause.** The simulated link queues everything that the real socket has received. After a late frame had closed a connection, its remaining bytes
still took their time on the link, and the next connections waited behind them. On a real link, most of those bytes would never have been sent.

**Fix.** The simulated link discards the events of a closed connection. A player without `simulate-kbps` queues nothing, and is unchanged.

**Test.** "the backlog of a closed connection does not occupy the simulated link" in `web/test/live-source.test.js` failed before the fix.

**Rerun.** In the unchanged browser test, `too_slow` appeared after 21 to 43 s in 7 runs before the fix, and after 2.0 to 4.7 s in 39 runs with it.
