# HG66: a truncated or expired public certificate replaced the valid one

**Found by** an independent model tester, on the operator's tools. The node logged a reload and stayed ready, but every new client failed its handshake.
The tester also saw that the expiry metric and `tuvalo credentials` ignored the authority's expiry, so no alert preceded it.

**Cause.** `tls.X509KeyPair` skips a damaged block of a chain, and ignores dates.

**Fix.** Certificate files get the same check for damaged blocks as the keys. A reload refuses a certificate outside its validity period, and takes it once that begins.
A second tester showed the same with a damaged or expired intermediate, so every certificate of a chain is parsed, and the dates of the first two count.
A node still starts with an expired public certificate, because its other listeners work. The metric and the command include the authority.

**Tests.** `TestInvalidPublicCertificateKeepsThePreviousOne` and `TestCertificateExpiryIncludesTheAuthority` failed before. The tester's scripts and their controls pass.

**Cost.** A node whose certificate file has a damaged block no longer starts.
