# BP122: A repeated `end` does not use up its revision

**Found by** an independent model tester.

**Cause.** An `end` of a finished match writes nothing.

**Fix.** The manual states that. The repetition changes nothing, so nobody is harmed, and a write would make it fail while etcd is full. The script still expects 412.
