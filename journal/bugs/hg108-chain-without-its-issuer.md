# HG108: A public certificate without its issuer replaced the valid one

**Found by** an independent model tester, on the clients. The node logged a reload, and every new client failed its handshake. The file was cut or
zeroed after the leaf, had the previous issuer's intermediate, or had a wrong bit in the leaf's signature.

**Cause.** The fix of [HG66](hg66-invalid-public-certificate.md) checked syntax and dates only.

**Fix.** On a reload, a certificate of the chain must have signed the leaf. A leaf alone is refused if the previous file had an intermediate.
A second tester damaged a chain after its first intermediate, so the signatures along the chain count too, and a zero byte is refused.

**Test.** New cases of `TestInvalidPublicCertificateKeepsThePreviousOne` failed before the fix. Its valid chain had joined a leaf to another cluster's authority, and now has the leaf's own.

**Rerun.** The tester's script and its control pass on real processes.

**Cost.** A change to an authority without intermediates needs a restart, or the root in the file.

**Second fix.** A damaged end of the chain shows only against a root. If the host's roots verify the previous chain, they must also verify a new one that leads to one of its authorities.
Requiring that of every new chain was rejected, because a host with outdated roots would then refuse each renewal from a new authority. Dropping a cross-signed certificate
that the host still needs takes a restart. `TestChainThatTheHostsRootsNoLongerVerifyKeepsThePreviousOne` fails without the fix.

**What remains.** If the host lacks the root, a chain is still loaded if it is cut exactly after one of several intermediates, or has a wrong bit in the signature of its last certificate.
Such a cut then equals an authority's deliberate removal of a cross-signed certificate.
`TestKnownBugHG108ChainWithADamagedEndReplacesTheValidOne` shows both as an expected failure.
