# HG119: Conflicting token flags had another exit status

**Found by** a model, as a lead. Another model reproduced it on real processes.

**Symptom.** `--token` with `--token-file` exited with 1, and with 80 in `3c65ee8`.

**Cause.** [The fix of HG107](hg107-token-file-and-variable.md) moved the check to a hook whose errors are no usage errors.

**Fix.** The check is in the `Validate` hook. `TestConflictingTokenFlagsAreAUsageError` fails without it.

**Cost.** None.
