# BP136: A valid token did not restart a revoked player

**Found by** an independent model tester. The player kept its message, and had no button.

**Cause.** `isTokenError` omitted `revoked`.

**Fix.** It includes it. The same token function is still not called again.

**Tests.** `web/test/player.test.js`, and Chromium against real nodes.
