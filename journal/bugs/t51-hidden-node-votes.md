# T51: A hidden node could still vote

**Found by** an independent model reviewer.

**Symptom.** `TestReturningNodeFillsNoListedGapOfALiveEpoch` failed in 7 of 10 runs with node c delayed. In its passing runs the hidden node had the frames, so they checked nothing.

**Cause.** `hideNode` changed only the view. The origin's open connection lasted until its next maintenance pass, up to 100 ms later.

**Fix.** `hideNode` returns once the replicator reports the node as disconnected.

**Test.** The delayed passes of `.ci/run`. See [T50](t50-saved-names-no-nodes.md).
