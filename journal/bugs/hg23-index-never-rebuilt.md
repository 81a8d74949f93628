# A truncated, absent or unreadable index table was never rebuilt

An independent model tester found it, on the archive. The node exited at every start.

**Cause.** Only errors that Pebble marks as corruption caused a rebuild.

**Fix.** Any failure to open the index causes one, except a lack of space, memory, descriptors or permission. So does an I/O error in a read of a table.

**Test.** `TestEveryKindOfDamageToTheIndexIsRepaired`.

**Rerun.** Both scripts showed the bug before the fix. They and their controls pass after it.

**Cost.** A temporary read error of the index now costs a rebuild.
