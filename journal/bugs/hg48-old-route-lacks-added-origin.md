# A relay failover needed a coordinator once a match had moved to an added origin

An independent model tester found it, on origins and node identity. Both first origins of a match were drained, the coordinators stopped, and a viewer's relay crashed. The viewer got no frames from its next relay.

**Cause.** The viewer's route named only the first origins. A relay learned [added ones](hg38-replacement-origin.md) only from a lookup, and ignored newer routes of the same epoch.

**Fix.** A relay also takes added origins from each subscriber's route and from its snapshot, both when it admits a subscriber and while it holds the match. It sends its parents the route with the most origins.

**Test.** `TestRelayFindsAnAddedOriginForAnOldRouteWithoutCoordinators` and `TestRelayTakesAnAddedOriginFromASubscribersRoute`.

**Rerun.** The script and its control pass after the fix. With the coordinators up and the first origins restarted, no frame around the failover was older than 32 ms in one run. The tester had measured 1.03 s.

**Cost.** A relay verifies the snapshot's route of each match that it holds whenever that route changes. If all coordinators stop before any snapshot with the added origin has reached a relay, an old route still needs a coordinator there.
