# BP140: A hidden player stayed silent at the next match

**Found by** an independent model tester. The page set `match` at `ended`.

**Cause.** A hidden player without a known sound track was paused, and a paused one never learns of the track.

**Fix.** An unmuted player stays subscribed until its first picture.

**Tests.** `web/test/player.test.js`. In Chromium, the next match had sound.
