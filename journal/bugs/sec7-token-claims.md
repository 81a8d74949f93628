# SEC7: Unlisted claims changed a token's meaning

**Found by** an independent model tester, on the guards. `Match`, `Scope` and `Exp` overrode the real claims, an `nbf` of
2^63 - 1 passed, and a numeric `sub` was refused.

**Cause.** `encoding/json` matches names without regard to case, the claims embedded all registered ones with their types, and
the JWT library's conversion of times overflows.

**Fix.** The parser reads six claims by their exact names, and clamps times to the years 1970 to 9999.

**Tests.** `TestOnlyListedClaimsCount` and `FuzzUnlistedClaim` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** A backend that wrote `Scope` instead of the documented `scope` is now refused.
