# HG109: A replay stayed on a CDN that answered `index.json` with other JSON

**Found by** an independent model tester, on the clients. The player kept reconnecting although two relays worked. The Go client returned such a body as an empty index.

**Cause.** Both clients took any JSON without `error` for an index, so the request counted as a success of that server.

**Fix.** A body without the fields of an index is a failure of its server.

**Tests.** "a CDN that answers with other JSON is left" and `TestOtherJSONOfACDNIsNoEmptyIndex` failed before the fix. The tester's script passes in Chromium.
