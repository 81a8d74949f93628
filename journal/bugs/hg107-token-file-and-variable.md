# HG107: `--token-file` was refused while `TUVALO_TOKEN` was set

**Found by** an independent model tester, on the clients, in the shell that the deployment guide sets up.

**Cause.** kong's `xor` counts a variable as a use of its flag.

**Fix.** Either flag overrides the other's variable. Both flags, or both variables, are still refused. No other flags use `xor`.

**Test.** `TestTokenFlagOverridesTheVariableOfTheOther` failed before the fix. The tester's script passes on real processes.
