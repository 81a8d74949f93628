# HG163: Every reaction to a late source adds load to it

**Open. Found by** a run of the whole peak, by an independent model tester.

**Symptom.** After [HG162](hg162-placement-overloads-steady-hosts.md) had overloaded some origins and archive nodes, the cluster stayed overloaded for the remaining 135 s.
Relays changed their parent 91,445 times, viewers reconnected 1,421,743 times, live matches gained 4,526 origins, and their archive nodes changed 1,937 times.

| Cause | Expected failure |
|---|---|
| `Upstream.AddOrigins` only appends, and `reconcileLinks` subscribes to every origin of the list. An epoch had up to 11 | `TestKnownBugHG163RootStaysSubscribedToEveryOriginThatTheEpochHasHad` |
| `Upstream.update` reports `starved` from the relay's own lag, without asking whether another source is ahead. Its viewers then move, and `updateLinks` of its children adds subscriptions to the late origins after 120 ms | `TestKnownBugHG163ViewersAndRelaysMoveAlthoughEverySourceIsEquallyLate` |
| `selectSlowVoters` returns every match that lacks a fast quorum, and `updateLiveMatches` starts all these moves. Each copies a recording from the slow nodes to the few others | `TestKnownBugHG163MostMatchesChangeTheirArchiveNodesAtOnce` |
| `origin.admitSubscriber` calls only `CheckFeedLimit`, which bounds the feeds of one match. But `capacity.addSample` charges all feeds, so they can make `checkCapacity` refuse the encoders of running matches | None; read in the code |
| `UpdateDownlink` takes a lag of several parents for the relay's own link, and `HasCapacityForMatch` then refuses viewers | None; read in the code |

The tests show single decisions. None shows the collapse, because the simulation's work takes no CPU time.

**Untried fix.**

- A relay subscribes only to the active origin and its standby.
- It redirects viewers, falls back on the origins or blames its downlink only if another source is ahead. When all are equally late, everybody stays.
- An origin bounds all its feeds together, and serves its roots first.
- Moves have a budget for the whole cluster, go only to measured room, and take the most watched matches first. Their copies yield to live saving.
