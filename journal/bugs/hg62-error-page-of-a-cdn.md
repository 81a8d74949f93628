# HG62: A CDN's own error ended a replay

**Found by** an independent model tester, on the clients. When nginx answered 403, 404 or 429, `tuvalo replay` failed with
`bad_request`, although the ticket's relays worked. A JSON body with a code of the CDN also stopped the browser.

**Cause.** The Go client took every status below 500 for a node's final answer, and both clients accepted any `code`.

**Fix.** A response without one of the protocol's codes makes both clients ask the next server. The Go client returns it only if no
other server has failed otherwise, so a wrong URL still gives `bad_request` at once. Statuses 408 and 429 are `unavailable`.

**Test.** `TestSendToAnyPassesTheErrorPageOfAProxy` and "a proxy's own error code is not final" failed before the fix.

**Rerun.** The tester's script and its control pass on real processes.

**Cost.** A code that a later release adds to the HTTP API is judged by its status.
