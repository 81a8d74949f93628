# HG311: A panic in a media parser would have ended archive nodes and relays

**Found by** a model's review. No input is known to cause one, but it would repeat on each node that gets the frame.

**Cause.** The index of samples, an upload, the relay's cache and its WebM writer parse frames outside the recovery of an HTTP handler.

**Fix.** All four use `panics.ConvertToError`. The frame is still saved, and only the requests that must parse it fail.

**Test.** `TestPanicWhilePackagingFailsOnlyItsRequest` ended the test process without the fix. The archive node's two calls have no test, for lack of such an input.
