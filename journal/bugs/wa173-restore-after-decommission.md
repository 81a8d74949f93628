# WA173: The manual was wrong about a video restore after a decommission

**Found by** an independent model tester, on the operator's tools. One archive node was decommissioned after the backup. The restored cluster was not healthy at step 4,
and `tuvalo remove-node` needed `--accept-data-loss`, which the manual expected only for two lost nodes.

**Cause.** The restore returns to a time when the node held copies, and its backup is not restored. The other backups are taken at different moments, so they
need not prove that a live match is complete. The refusal is correct.

**Fix.** Steps 4 and 5 of the manual describe this case. The product is unchanged, so there is no new test.
