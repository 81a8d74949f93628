# HG21: A change of color space froze viewers during an outage

**Found by** an independent model tester, on the connectors. Without an archive quorum they froze for 67 s. Without a
coordinator, `publish` exited.

**Cause.** The change closed the epoch, which waits for saving, and the next epoch needs a coordinator.

**Fix.** The command continues the old epoch, with a warning, until a keyframe at which its frames are saved and a
coordinator has a quorum. **A change of codec still waits.** The old epoch cannot carry its frames, only a coordinator
can grant another, and that grant seals the old one, so closing it early would discard its unsaved frames.

**Test.** `TestColorChangeDuringAnOutageKeepsTheVideoLive` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** Frames from the outage keep the previous color space, aspect ratio and rotation. `/origins` has the new parameter `require_quorum`.

**Why a change of codec stays open.** In protocol 1 an epoch has one codec, in viewers' decoders and in the archive's descriptor, and
a client cannot choose an epoch. Without coordinators, the new frames therefore have no valid epoch. Without an archive quorum, an
early grant would keep the video live, but would discard up to 7,200 frames that the outage has left unsaved. That loss is worse than
the freeze.

**Why no fix exists in protocol 1.** Frames of the new codec need either the old epoch or a new one. In the old one, viewers of `3c65ee8` would pass them to the old
decoder, and the archive would store them under the old descriptor. A new one without a coordinator would let two encoders choose the same epoch. A new one
without an archive quorum fences the old epoch on its origins, which then refuse the resend of its unsaved frames. A fix needs a protocol in which an epoch
changes its codec, or in which a replaced epoch can still be saved. This is an argument from the protocol, and no code was changed.
