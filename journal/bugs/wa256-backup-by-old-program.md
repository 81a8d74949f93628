# WA256: A backup by the previous program marked intact live matches as lost

**Found by** an independent model tester. `tuvalo backup` of `6194cdb` ran against an upgraded cluster. After a restore of that file, each match in its first ledger ended with `data_loss`.

**Cause.** That program drops the ledgers from the records. A restore therefore added a legacy ledger, for which no disk could show its votes.

**Fix.** A true legacy ledger has the number 1, so its successor has a higher one. If another ledger has that number too, the match began with ledgers.
The decision then takes the legacy ledger for empty, unless an answer has records of a release without ledgers.

**Rejected.** A required format parameter would refuse the backup command of 1.0.0 too, whose requests are the same, and would not help with files that exist.
Dropping the ledger in the restore fails while the archive nodes are down. Dropping it in `LedgerSet.Merge` would make two releases disagree on that merge.

**Test.** `TestLegacyLedgerOfABackupLosesNothingOfAMatchThatBeganWithLedgers` failed without the fix. In the tester's script, both recordings replay whole.

**What remains.** Such a file lacks the delay of a schedule, which matters only if no coordinator or archive node has that schedule.
