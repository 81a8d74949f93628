# HG120: A valid chain with a SHA-1 cross-certificate was not reloaded

**Found by** a model, as a lead on [the fix of HG108](hg108-chain-without-its-issuer.md). Another model reproduced it in a unit test, and not on real processes.

**Symptom.** A renewed `--public-cert` was refused if it had a cross-certificate with a SHA-1 signature, and the older root that had signed it.

**Cause.** Go's `CheckSignatureFrom` refuses SHA-1. Clients that trust the newer root never check that signature.

**Fix.** The check accepts a correct SHA-1 signature on an authority's certificate [above the leaf's issuer](hg121-sha1-intermediate.md). It only detects damage, and grants no trust.

**Test.** `TestChainMayHaveACrossCertificateWithSHA1` fails without the fix.

**Cost.** None.
