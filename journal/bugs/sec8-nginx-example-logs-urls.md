# SEC8: The nginx example logged signed URLs, and waited 60 s for a paused relay

**Found by** an independent model tester, on the clients. Each failure of a relay wrote a URL that permits a replay for six hours to nginx's error log.
While one of two relays was paused, half of the downloads got no byte for 60 s.

**Cause.** The example turned off only the access log, and its `proxy_connect_timeout` does not apply to an open connection.

**Fix.** It sets `error_log` to the level `crit`, and `proxy_read_timeout` to 15 s.

**Test.** `TestNginxExampleCachesReplays` now also pauses a relay and reads the error log. It fails without either line. In the tester's script, the slowest download now takes 15 s.

**Cost.** nginx no longer logs why it answers 502. Lower the level while you look for that cause.
