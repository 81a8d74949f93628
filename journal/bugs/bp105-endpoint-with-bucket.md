# BP105: an endpoint that ended with the bucket got a misleading error

**Found by** an independent model tester.

**Symptom.** The status said that an object did not exist.

**Cause.** The server takes each list for the read of an object.

**Fix.** That answer to a list names the endpoint. Such an endpoint is not refused, because a proxy can serve the store under any path.

**Test.** `TestEndpointThatEndsWithTheBucketIsNamed`.
