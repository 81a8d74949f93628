# HG12: a relay without any source reported that it was healthy

**Found.** By an independent model tester, on the live path. The relay had restarted without coordinators, and a viewer with an
old route stayed on it with 0 of 600 frames.

**Cause.** A root of a scheduled match with no available origin counted as healthy. An empty or stale view and an old route look
the same.

**Fix.** That now needs a lookup of the last 3 s that found the match scheduled or interrupted.

**Test.** `TestRootWithoutOriginsIsHealthyOnlyWhileLookupsSayScheduled` failed before the fix.

**Rerun.** In `live/restarted_relay_reports_healthy_without_source.py`, the viewer got 618 frames after the pause, and 619 in the
control.

**Cost.** While both origins and all coordinators are down, waiting viewers try other relays.
