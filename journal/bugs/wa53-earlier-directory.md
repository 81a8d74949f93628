# Nodes that returned to an earlier directory hid a loss

An independent model tester found it, on the operator's procedures. Two nodes saved frames on empty directories, and then restarted on their earlier ones. The replay succeeded without about 120 confirmed frames.

**Cause.** A node ignored a reported log end that named another disk.

**Fix.** Such a report now means that the disk lacks records. A disk remembers the reports that it has already accounted for, so an outdated coordinator does not repeat the effect.

**Test.** `TestDiskIsDistrustedOnceAfterItsNodeHasUsedAnother` (now `TestDiskGetsOneNewIDAfterItsNodeHasUsedAnother`).

**Rerun.** The script and its control pass.

**Cost.** Such a node reconciles before it votes.
