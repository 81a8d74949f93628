# T6: etcd's database sometimes kept its old records

**Found by** a failure of `TestDatabaseShrinksToItsCurrentRecords` on a busy machine. With 20 copies on two cores, it failed in 8 of 300 runs.

**Cause.** The size in use after a compaction was taken for that of the current records. It also counted pages that bbolt releases only at later
commits, and versions that were written meanwhile. No compaction or defragmentation followed until the database had grown again.

**Fix.** Three commits follow a compaction, which alone left 5 failures in 600 runs. If many records were rewritten during them, another compaction follows.

**Test.** The same test, unchanged, then failed in 0 of 800 runs.

**Cost.** Three syncs and one count of the keys per compaction.
