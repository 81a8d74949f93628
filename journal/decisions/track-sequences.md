# One sequence space for all tracks

Status: current. Package: `protocol`.

**Problem.** Sound needs everything that video has on the way to the archive: acknowledgements, resending, backfill, gaps, an end, and a check for duplicates.
The first design gave each track its own sequences and ranges.

| Option | What changes |
|---|---|
| Sequences per track | 7 messages name a sequence or a range and would need one per track: Saved, Receipt, Discard, End, Activate, Heartbeat and ReplayGap. So would the resend buffer and the sender in two languages, the origin's ledger, and every range in the archive and the coordinators |
| One sequence space (chosen) | None of those messages changes. Only code that looks at a frame's content needs the track: the order of timestamps, the keyframe budget, the ring's statistics and the viewer's cursor |

The first option was counted from the code, and not built.

**The objection** to a fourth frame kind was that a chunk at offset 0 abandons the incomplete frame, so audio would wait behind a keyframe. An audio frame is always one chunk,
so it is exempt from that rule and needs no assembler. The ring keeps it in a second array, which leaves the video's indexes and the scheduler's rules as they were.

**Costs.**

- A gap covers both tracks. After a gap, audio is saved only from the next keyframe, and a publisher that skips ahead skips its audio too.
- The resend buffer's 7,200 frames hold 90 s of 30 fps video with 20 ms packets, and 240 s without.
- A viewer without audio sees sequences skip, which the protocol always allowed. The ring can no longer find holes by subtracting sequences, so it counts them.
- A child relay gets both tracks in order, because its ring takes no earlier frame. On a congested link between relays, audio therefore waits behind video.

**The presentation offset** is an optional field behind a flag in the kind byte. Chunks without one keep their bytes, so clients of matches without B-frames need no change.
A client that would ignore the offset is refused, because it would show the pictures in the wrong order.
