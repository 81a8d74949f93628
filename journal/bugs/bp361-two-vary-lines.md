# BP361: nginx 1.22 ignored `Vary: Sec-Fetch-Dest` of a live playlist

**Found by** an independent model tester. A request of a `<video>` got the cached playlist of other players.

**Cause.** The relay sent two `Vary` lines, and that version obeys only the last.

**Fix.** It sends one.

**Test.** `TestDocumentHasOneVaryLine` failed without the fix.
