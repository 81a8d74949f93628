# HG112 (open): without credentials, a browser's CORS request for a recording fails

**Found by** an independent model tester, in Chromium. On a page of another loopback port, `<video crossorigin>` and `fetch` failed on the coordinator's `/v1/matches/ID/recording.mp4`.
The signed URL loaded. Release `3c65ee8` does the same.

**Cause.** After the redirect from the coordinator to a relay, the browser sends `Origin: null`. A node without credentials admits only loopback origins, and answers 403.

**Why it is open.** No fix was attempted. To admit `null` would admit the sandboxed frames of every site, and without credentials anyone can forge a signed URL.

**Test.** `TestKnownBugHG112RedirectedCORSRequestIsRefusedWithoutCredentials` is an expected failure. It sends a browser's headers to real nodes.
