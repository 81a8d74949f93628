# WA330: A viewer that returns long after the end lacks the final events

**Found** while checking the fix of WA277, in Chromium against real nodes. A paused player's relay was killed, and the match ended. The player got the final score
when it resumed at once, and ended with the old one when it resumed 40 s later.

**Cause.** The final events exist only in the rings of origins and relays, which release an unused match. This is by reading.

**Open.** A client could read the recording's last segment, but only with the `replay` scope. A fix for every viewer needs the relay to read the events from the archive. Neither was built.

**Test.** `TestKnownBugWA330ViewerThatReturnsLongAfterTheEndLacksTheFinalEvents`.

## Further triggers

The first fix of SEC23 added one without a fault, which a second independent model tester found: a new subject closed a paused player's connection, and opened none. That is fixed.

One remains, by reading. A child relay is not sent the latest events that its parent has evicted, because it takes the age of its first frame for that of the parent's ring.
A relay that subscribes during a still picture therefore lacks them if the match ends without the publisher's repeats. `TestKnownBugWA330ChildRelayLacksTheEvictedEvents` shows it.

A third independent model tester found another without a fault. A paused player's token got one more scope 45 s after the end, and the player ended with the old score in 2 of 2 runs; a change after 3 s was harmless.
By reading, `Failover.replaceConnections` closes the connection that holds the ended match on the relay before it dials the new one. This is open, and has no test of its own.

A relay also withholds the evicted events that precede a hole in its ring (see WA277), so a viewer that was paused lacks them if no repeat follows.
