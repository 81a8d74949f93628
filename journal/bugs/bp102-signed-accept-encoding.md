# BP102: a front end that changed `Accept-Encoding` broke every signature

**Found by** an independent model tester.

**Cause.** The SDK sets that header before it signs.

**Fix.** The client adds it after the signature.

**Test.** `TestAcceptEncodingIsNotSigned`.
