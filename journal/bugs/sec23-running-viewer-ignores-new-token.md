# SEC23: A running viewer ignored a new token

**Found by** an independent model tester. A player kept the undelayed stream after its token lost `undelayed`, and the revocation of its new subject did not remove it.

**Cause.** A relay reads a token only when a connection opens. Both clients kept their connections at a renewal, and the element applied an assigned token only after a refusal.

**Fix.** `Resubscribe` replaces all connections and keeps the cursor. The Go viewer calls it when the subject or the scopes change. The player calls it for a new subject, and reloads for other scopes, so that its picture moves to the other stream at once. An assigned token is passed to the worker at once.

**Tests.** `web/test/player.test.js`, `live-source.test.js` and `TestViewerFollowsTheScopesAndSubjectOfItsRenewedToken`. In Chromium against real nodes, 6 of 6 players followed the wrong token before, and none after. The longest freeze at a change of subject was 112 ms at 10 fps.

**Rejected.** A reload for every change is simpler, but a backend that gives anonymous visitors a random subject would restart them at each renewal.

**Cost.** An assigned token function is called, at most every 3 s, because a framework may assign one at each render. A client of one's own can still keep its connection, as `docs/security.md` says.
