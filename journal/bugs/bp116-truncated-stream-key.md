# BP116: A truncated stream key was blamed on the signing key

**Found by** an independent model tester. An encoder stored 128 of 206 characters.

**Cause.** A short signature is just an invalid one to the JWT library.

**Fix.** The ingest node names the truncation, and the manual gives the key's length.

**Test.** `TestEachPrefixOfATokenIsTruncated`. On real processes the refusal names the truncation.

**Cost.** None.
