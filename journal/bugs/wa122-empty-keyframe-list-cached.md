# WA122: A relay cached an emptied node's list of keyframes

**Found by** an independent model tester, on the core, in a random history. An archive node got an empty disk while relays read from it. One relay then served a finished
match's playlist and MP4 file without a whole epoch, for as long as it was asked.

**Cause.** The relay took a node's frames from one answer and their keyframes from a second, which came from the empty disk. The search for a range's start and `missing_frame_count` did the same.

**Fix.** A query of keyframes names the frames that it relies on, and a node that lacks one refuses it. The relay then asks another node.

**Test.** `TestEmptiedNodeDoesNotDenyTheKeyframesOfItsEarlierSummary`. It failed without the fix.

**Rerun.** `empty_keyframe_list_is_cached.py` failed before the fix, and passes.

**Cost.** The query gains `required_frames`, which `3c65ee8` ignores, and reads the summary twice.
