# HG121: A chain with a SHA-1 intermediate replaced a valid certificate

**Found by** an independent model tester, as a regression of [the fix of HG120](hg120-sha1-cross-certificate.md).

**Symptom.** A node loaded a renewed `--public-cert` whose intermediate had a SHA-1 signature. New clients failed their handshakes.

**Cause.** That fix accepted SHA-1 on the certificate of any authority.

**Fix.** The leaf's direct issuer must not have a SHA-1 signature.

**Test.** `TestChainMayHaveACrossCertificateWithSHA1` fails without the fix.

**What remains.** A higher intermediate with SHA-1 still loads, because only a client's roots distinguish it from a cross-certificate. That is listed with HG108.
Another independent model tester found that the first one also loads if the file omits its root, and that a leaf is refused whose trusted root follows it as a SHA-1 cross-certificate. Neither is a regression.
