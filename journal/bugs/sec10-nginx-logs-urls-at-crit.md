# SEC10: The nginx example logged signed URLs when its cache disk failed

**Found by** an independent model tester, on the operator's tools. With a full cache disk, each request for a segment wrote its signed URL to the error log.

**Cause.** The fix of [SEC8](sec8-nginx-example-logs-urls.md) kept the level `crit`, but nginx appends the request to errors of every level.

**Fix.** The example logs only the level `emerg` for this server, which a request reaches only if nginx runs out of memory. Errors that concern no request still go to the main log.
Logging to `/dev/null` was worse: another independent model tester found that nginx gives that file to its workers' user at each log rotation.

**Test.** `TestNginxExampleCachesReplays` now also breaks the cache's directory, and failed before the fix. The tester's script finds no URL.

**Cost.** nginx no longer logs why a request failed. Monitor the free space of the cache's disk.
