# HG121: A chain with a SHA-1 intermediate replaced a valid certificate

**Found by** an independent model tester, as a regression of [the fix of HG120](hg120-sha1-cross-certificate.md).

**Symptom.** A node loaded a renewed `--public-cert` whose intermediate had a SHA-1 signature. New clients failed their handshakes.

**Cause.** That fix accepted SHA-1 on the certificate of any authority.

**Fix.** The leaf's direct issuer must not have a SHA-1 signature.

**Test.** `TestChainMayHaveACrossCertificateWithSHA1` fails without the fix.

**Cost.** None. A higher intermediate with SHA-1 still loads, because only a client's roots distinguish it from a cross-certificate. That is listed with HG108.
