# BP20: Firefox needed over 20 s to reconnect

**Found by** an earlier model trial. It happened after an outage.

**Cause.** Firefox delays a WebSocket by up to 60 s after failed handshakes.

**Fix.** Earlier work probes a server with a plain request after two failures.

**Test.** `TestBrowsersReturnSoonAfterAnOutage`.

**Rerun.** There is no script. The test passes; it was not run against the old code.

**Cost.** A page's Content-Security-Policy must allow that request.
