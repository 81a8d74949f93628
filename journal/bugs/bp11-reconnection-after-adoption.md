# BP11: after an adoption, a reconnecting encoder needed a coordinator

**Found.** By a model, reading [the design note](../decisions/archive-adoption.md).

**Cause.** Each connection started from the archive nodes of its grant, which named none.

**Fix.** An origin keeps at least the latest 20,000 replica sets that replaced those of grants, and starts each connection from
them. That also covers replaced nodes.

**Test.** `TestReconnectedEncoderKeepsAdoptedArchiveNodesWithoutCoordinators` failed before the fix.

**Rerun.** There is no script.

**Cost.** A table of at most 40,000 entries.
