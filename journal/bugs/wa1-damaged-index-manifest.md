# A damaged index gave short MP4 files with status 200

An independent model tester found it, on the archive. One bit of one node's index manifest was inverted. Some downloads then had 90 or 120 of 360 frames.

**Cause.** Pebble took the damage for a torn write. It dropped a table but kept its later log, so the index had current summaries without the earlier keyframes.

**Fix.** Each batch of the index has a numbered key. A start rebuilds the index if one of the last 65,536 is absent, or if the sizes of its segments do not add up to the recorded total.

**Test.** `TestEveryKindOfDamageToTheIndexIsRepaired`.

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** The index has one more key for each checkpoint. The batches of an earlier release get only the check of sizes.
