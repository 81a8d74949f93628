# HG150: a new secret for the same access key was ignored

**Found by** an independent model tester.

**Symptom.** Every request failed with `SignatureDoesNotMatch` until midnight or a restart.

**Cause.** The SDK's signer caches its key by the access key ID and the date.

**Fix.** The client creates a signer whenever the secret differs.

**Test.** `TestNewSecretForTheSameAccessKeyIsUsedAtOnce`.
