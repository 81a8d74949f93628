# WA62: The highest sequence and timestamp were accepted

**Found.** By an independent model tester, on the guards. It noted that sequence 2^32 - 1 gives a false gap, and that timestamp
2^51 makes the next grant unusable.

**Cause.** The origin and replays compute the sequence after the last, which overflowed. The next grant's base is a second after
the last timestamp, which no message could carry.

**Fix.** The origin refuses that sequence in frames, Activate, Discard and End. A fixed lower limit on timestamps would have the
same edge, so an epoch must leave a year, or half of its range, to its successors. Microseconds since 1970 remain valid until
2040.

**Test.** The cases `highest-sequence` and `highest-timestamp` of `TestPublisherThatContradictsSavedFramesIsRefused` failed before
the fix.

**Rerun.** There is no script.

**Cost.** None is known.
