# WA255: A range omitted audio that was published before its keyframe

**Found by** an independent model tester. With the audio 0.5 s ahead, `replay?from=4s` lacked 25 packets of its range.

**Cause.** The replay started at the sequence of the last keyframe at or before `from`, and those packets have lower sequences.

**Fix.** A replay with audio reads the index backwards from that keyframe, and starts at an earlier one if a packet of the range precedes it.

**Rejected.** Sending the packets after the keyframe breaks the order of sequences, and released clients drop such frames. Sending them before it breaks every
reader that expects a keyframe first.

**Test.** `TestRangeHasEveryFrameOfBothTracks` checks seeded ranges at four skews, and failed without the fix. The tester's script now gets all 322 frames.

**Cost.** One query of the index for each range with audio, and a further GOP in the affected ranges.

**What remains.** A relay's `recording.mp4` and `recording.webm` are still cut by sequence. Another cut would move the bytes of existing files,
and so corrupt a download that continues across the upgrade ([WA51](wa51-download-across-upgrade.md)). `tuvalo replay` writes the whole range.
