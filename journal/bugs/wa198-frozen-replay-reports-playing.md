# WA198: A replay that waited for a download reported `playing`

**Found by** an independent model tester, on the clients. On a link of 400 kbit/s, the picture froze for 24 s at a time without a change of the state.

**Cause.** A replay was `waiting` only at the end of a live match's timeline.

**Fix.** It is `waiting` after 3 s without a picture, as live playback is, unless it is paused. The Go client has no such state.

**Test.** "a replay is waiting while a segment downloads slowly, but not after a pause" failed before the fix. The tester's script passes in Chromium.
