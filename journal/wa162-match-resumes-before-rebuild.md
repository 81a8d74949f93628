# WA162 (narrowed): A match that resumed before two indexes were rebuilt got a false `data_loss`

**Found by** an independent model tester, on the fix of [WA117](wa117-staggered-restore-denies-frames.md). All archive nodes rebuilt their indexes while an encoder
resumed an interrupted match. The replay had every saved frame, but ended with `data_loss`.

**Cause.** The record was live by then, and the segments equaled a backup from the interruption, after which frames may have been saved.

**Fix.** A node that stops in order writes `shutdown.json` beside its segments, and the next process removes it before its first vote. The file has the end of the log, and the
last frame of each recently interrupted match in which the node had a vote. A rebuilt index treats such a match as after a restart.

The reported log ends are not enough by themselves. A node that is cut from the coordinators keeps voting, and a backup then covers its last report.

**Why no confirmed frame can be omitted.** The match gets the trust that the same directory would have had with its index.

| Danger | Check |
|---|---|
| The directory has voted since | The file would be gone. A video backup does not contain it |
| Segments are absent or damaged | The log must end at the same position without lost records, and have the manifest's frames |
| The old index distrusted the match | The file omits such a match |
| The whole directory is a snapshot, or another disk has had the ID | The coordinators must have a report of the file's disk, and none that is later or of another disk. As with an intact index, that misses frames that were never reported |

**Tests.** `TestMatchThatResumesBeforeTwoIndexesAreRebuiltHasNoLoss` was the expected failure, and now reports log ends as nodes do. It and two cases of
`TestRebuiltIndexTrustsAResumedMatchOnlyAfterItsLatestShutdown` failed without the fix. The other six cases require that the trust is withheld.

**Rerun.** With the nodes' starts 0.3 s or 3 s apart, `lead-rebuilt_race.py` gave all four matches `data_loss` without the fix, and none with it. With simultaneous starts it passed either way.

**Cost.** Each start syncs the directory once more. A stop reads the summaries of the matches that were interrupted within a day, and writes one small file, which `3c65ee8` ignores.

**What remains.** A crash leaves no file, and nor does a stop with a full disk. The file omits older interruptions, and coordinators that have lost their data cannot confirm it. The false `data_loss` then remains, also for two nodes that have listed
the match but miss its first later frames. `TestKnownBugWA162MatchThatResumesBeforeTwoCrashedNodesRebuildTheirIndexesReportsALoss` is expected to fail.
