# BP40: a relay showed a coordinator's internal address

An independent model tester reported this as a lead. It was reproduced in a test, not with separate processes.

**Symptom.** After a coordinator reset a forwarded request's connection, the relay answered `overloaded`, with both internal addresses in the message.

**Cause.** The relay hides connection errors, but the explanation of a reset had replaced the error's type.

**Fix.** The explanation wraps the original error, so the relay answers `unavailable` without an address. This costs nothing.

**Test.** `TestCoordinatorResetRevealsNoInternalAddress` failed without the fix.
