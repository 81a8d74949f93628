# WA180: `tuvalo drain` reported a running node as drained

**Found by** an independent model tester, on real processes.

**Symptom.** A node had restarted while one coordinator was cut off. The command succeeded while the node still served, or reported a restart that had not happened.

**Cause.** That coordinator listed the previous process as down, and the command looked for another coordinator only if the node was stale.

**Fix.** It looks for one whenever the first does not hear the node.

**Test.** `TestDrainIgnoresThePreviousProcessAtACutOffCoordinator` fails without the fix.

**Cost.** Draining a node that is down asks every `--coordinator`, and waits for a few seconds for each that hangs.
