# LD7: another cluster's origin confirmed frames

**Found.** It was a known issue of `3c65ee8`, for clusters without credentials that reuse a port.

**Cause.** All such clusters signed grants with one key.

**Fix.** [Commit `55f3bb5` gave each cluster an identity](../decisions/cluster-identity.md).

**Test.** `TestAnotherClusterOnTheSamePortsGetsNoFrameAndNoViewer` passes.

**Rerun.** `earlier/foreign_cluster.py` acknowledged and replayed 605 frames. It has no control.

**Cost.** Such nodes need a coordinator address in common, or one `--cluster-id`.
