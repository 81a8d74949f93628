# LD42: a number with a leading zero was read as octal

**Found by** an independent model tester, on the operator's tools. `TUVALO_RETENTION_MIB=0500` gave a limit of 320 MiB, so retention deleted matches too early.

**Cause.** kong parses integers with Go's prefixes.

**Fix.** Every integer flag ignores leading zeros. The explicit prefixes, such as `0x`, still work.

**Tests.** `TestLeadingZerosDoNotMakeANumberOctal` failed before, and `FuzzDecimalFlag` compares the result with a decimal parser.

**Cost.** None.
