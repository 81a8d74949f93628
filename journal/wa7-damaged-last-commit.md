# Damage to the last commit left no loss record

A model found it in a review of the release. Such damage looked like a torn write, so its frames read as never saved.

**Cause.** Only the next commit showed that the previous one had been synced.

**Fix.** An earlier change had fixed it. A node writes a marker right after each sync, and compares its log with the end that it last reported to the coordinators.

**Test.** `TestDamageToTheLastCommitOfEveryCopyIsALoss`.

**Rerun.** There is no script.

**Cost.** The marker is not synced. After a power loss, damage to every copy of a last commit that was not yet reported still looks like a torn write.
