# BP119: Relays never sent `Tuvalo-Stale`

**Found by** an independent model tester.

**Cause.** The forwarder copied four other headers, and the relay's own answers set none.

**Fix.** Both now do.

**Test.** `TestStaleAnswersHaveTheHeaderWhoeverGivesThem`. `relay_omits_stale_header.py` passes.
