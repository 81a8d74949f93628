# HG46: Relays could not forward to old coordinators with a public certificate

**Found by** an independent model tester, on the fixes of replays and inputs. During an upgrade with `--public-cert`,
their API answered 503.

**Cause.** The fallback to a coordinator's public URL verified it as a node certificate.

**Fix.** It verifies the host first, and accepts a node certificate otherwise.

**Test.** `TestPublicURLMayHaveAPublicCertificate` (since deleted) failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
