# HG112 (open): without credentials, a browser's CORS request for a recording fails

**Found by** an independent model tester, in Chromium. On a page of another loopback port, `<video crossorigin>` and `fetch` failed on the coordinator's `/v1/matches/ID/recording.mp4`.
The signed URL loaded. Release `3c65ee8` does the same.

**Cause.** After the redirect from the coordinator to a relay, the browser sends `Origin: null`. A node without credentials admits only loopback origins, and answers 403.

**Fix.** For a read of a recording with `Origin: null`, the node checks the `Referer` header in its place. A page can omit that header, but cannot name another origin in it.
Other paths and methods still refuse `null`, because another site can redirect a loopback page's request to them.

**Rerun.** In Chromium and Firefox, a loopback page now loads the file with `<video crossorigin>`, with `fetch` and with a preflight, and its sandboxed frame is still refused.
In Chromium, a page of another site and its sandboxed frame are still refused, also with a loopback URL as the `referrer` option.

**What remains.** A page whose referrer policy omits the header is refused. Its request has the same headers as that of any site's sandboxed frame, and without credentials anyone can forge a signed URL.

**Tests.** `TestNullOriginMayOnlyReadRecordingsForALoopbackPage` fails without the fix. `TestKnownBugHG112RedirectedCORSRequestIsRefusedWithoutCredentials` shows what remains.

**Cost.** None.
