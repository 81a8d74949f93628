# T1: `network_public_link` lost a fast viewer's frames

**Found by** CI, which refused a commit for 79 violations of `fast_frame_loss`. One viewer stayed on the policed relay and missed the
rest of a GOP, two seconds after the other viewers had left.

**Cause.** It was a product bug in the scheduler. With a build that logged each connection's state, 5 of 294 runs failed in the same way.
The overload controller was not the cause: in the first of them it had shed down to a load of 4.5 Mbit/s on a link of 6, and
the slow connection lost no packet in its last 1.5 s before the missed frames.

Linux's bbr assumes a policer after two intervals with over 20% loss and similar delivery rates. It then paces at that rate for 48 round
trips, without probing (`lt_use_bw` in `tcp_bbr.c`). Four of the failures also logged `TCP_CC_INFO`. Their estimates were constant
at 163, 171, 258 and 444 kbit/s with a gain of 1, for a stream of 500. The scheduler restarts a bbr that holds a viewer back, but
it exempted connections with a short queue, and the same losses had marked this one so. After 1.8 s it took the link for slow.

**Fix.** A connection with a short queue is restarted too, if its viewer may be fast and TCP holds bytes back without a missing segment
or a queue. Its pacing limit bounds the slow start that follows.

**Test.** `TestShortQueueRestartsOnlyASenderLimitedViewerThatMayBeFast` failed before the fix. The scenario is unchanged.

**Rerun.** Both builds ran at the same time on eight shared cores, with seven copies each.

| Build | Failed runs | Longest time for which a link was slow, of the 1.8 s allowed |
|---|---|---|
| Before | 4 of 150 | Beyond the limit |
| After | 0 of 150 | 1.15 s |

**Cost.** Up to two more restarts per second for such a connection, until it has caught up or is known to be slow.
