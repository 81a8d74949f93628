# SEC23: A running viewer ignored a new token

**Found by** an independent model tester. A player kept the undelayed stream after its token lost `undelayed`, and the revocation of its new subject did not remove it.

**Cause.** A relay reads a token only when a connection opens. Both clients kept their connections at a renewal, and the element applied an assigned token only after a refusal.

**Fix.** `Resubscribe` replaces all connections and keeps the cursor. The Go viewer calls it when the subject or the scopes change. The player calls it for a new subject, and reloads for other scopes, so that its picture moves to the other stream at once. An assigned token is passed to the worker at once.

**Tests.** `web/test/player.test.js`, `live-source.test.js` and `TestViewerFollowsTheScopesAndSubjectOfItsRenewedToken`. In Chromium against real nodes, 6 of 6 players followed the wrong token before, and none after. The longest freeze at a change of subject was 112 ms at 10 fps.

**Rejected.** A reload for every change is simpler, but a backend that gives anonymous visitors a random subject would restart them at each renewal.

**Cost.** An assigned token function is called, at most every 3 s, because a framework may assign one at each render. A client of one's own can still keep its connection, as `docs/security.md` says.

## Failures of the first fix

A second independent model tester found four regressions and three gaps. The sections above describe the first fix, and the table the present one.

| Failure | Cause | Fix |
|---|---|---|
| One renewal with `""` or an error page ended a Go viewer | Text that is no JWT counted as new access | After a JWT it is a failed renewal. The player does the same, except for `""`, which its manual defines as no access |
| A revoked player whose page assigned a function at each render reloaded in a loop: 246 calls in 9 s | The restart had no interval, and compared functions | One interval covers renewals and restarts. A revoked player restarts only for another subject |
| Any other scope stopped the video while the coordinators were down. A replay with random subjects lost its backoff | A reload discards the ticket | A live player never reloads. A replay replaces its ticket in the background, and reloads only if it loses `undelayed` |
| Random subjects froze a player for up to 2.8 s | Each resubscription counted in the backoff of faults | Both clients dial the working relay again, outside the backoff |
| A demoted caster stayed undelayed if the new function failed once | The retry followed the old token's lifetime | It has a backoff from 1 s |
| A replay never renewed its token | Only a ticket request called the function | It has a `TokenRefresher` |
| A paused player with a new subject could end with an old score | It opened no new connection, so its relay released the match | It opens a paused one |

**Wrong guess.** A reload seemed the simplest way to change streams. It needs a coordinator, and takes a demoted viewer back in time. Resubscribing at the cursor, as the Go viewer does, needs only a new playout clock.

**Cost.** A live player that loses `undelayed` shows no new picture for the length of the delay. A replay calls its token function at half of each token's lifetime. A replay that loses `undelayed` still needs a coordinator to continue.

**Tests.** `TestViewerKeepsItsTokenAtARenewalThatIsNoJWT`, `TestRepeatedResubscriptionsReturnToTheRelayWithoutABackoff`, `player.test.js`, `live-source.test.js` and `replay-source.test.js`.

## Regression: a renewal that returns `undefined`

A third independent model tester's token function returned `undefined` while its backend answered with a JSON error. That counted as `""`, and stopped live players and replays for good.
After a JWT, a function's `undefined` or `null` is now a failed renewal, which is retried. `player.test.js` tests both values.
