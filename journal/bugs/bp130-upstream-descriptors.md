# BP130: the descriptors of upstream connections were not counted

**Found by** an independent model tester. With 1,024 open files, 450 viewers and 300 matches, every accept failed while the relay reported a utilization of 0.5.

**Cause.** A fixed 5% of the limit had to cover all upstream connections.

**Fix.** Each match reserves two descriptors, in the admission and in the limit of pending handshakes.

**Test.** `TestMatchesReserveDescriptors`. In the tester's case, the relay reported itself as full with 390 viewers, who lost nothing, and no accept failed.

**Cost.** A relay that is not a root of its matches reserves one descriptor more for each than it usually needs.
