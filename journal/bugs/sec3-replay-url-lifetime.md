# SEC3: A replay URL reached the live edge after its token had expired

**Found by** an independent model tester, on replays. A token of 3 s gave a URL that followed a live match for six hours.

**Cause.** The signed URL had its own expiry, and nothing of the token's.

**Fix.** The URL of an unfinished match carries a capture limit of at most ten minutes after the token's expiry, and relays
refuse later frames.

**Tests.** `TestReplayURLOfALiveMatchIsLimitedByItsToken`, `TestURLTokenReachesAtMostTenMinutesBeyondItsToken` and
`TestURLTokenReachesNoFrameCapturedAfterItsLimit`.

**Cost.** A third-party HLS player needs a token that lasts as long as the live match.
