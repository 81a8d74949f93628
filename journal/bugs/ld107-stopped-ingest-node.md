# LD107: A stopped ingest node discarded its queue

**Found by** an independent model tester. It exited with 0 after 2 s, and the recording lacked 240 of 360 pictures.

**Cause.** It kept pacing the queue, and cancelled it after 2 s.

**Fix.** It flushes the queue, and cancels only after 20 s.

**Test.** `TestStoppedIngestNodeSavesItsBacklog` failed before the fix. On real processes no picture is missing.

**Cost.** Live viewers skip the flushed backlog. A node that waits for a grant takes up to 20 s to stop.
