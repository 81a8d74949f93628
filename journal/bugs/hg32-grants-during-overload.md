# HG32: joins delay grants at a coordinator (open)

This was found by reading the [measurements of a join storm](../decisions/coordinator-overload.md).

**Symptom.** `experiments/join-storm -cores 4/4/4 -rate 4000` sends 12,000 connections per second to three coordinators on one core.
In one run, 1 of 35 grants timed out, and the median took 3.3 s.

**Cause.** Priority is in the ClientHello, which a coordinator reads only after it has accepted the connection. When accepting and resetting
take all its CPU, encoders wait in the kernel's backlog with everyone else. A token cannot be checked at that point either, because the
ClientHello is not encrypted.

**Attempt.** The Go client's lists, descriptions and replays no longer ask for priority, so an audience that uses it cannot fill that queue
(`TestOnlyViewerRequestsLackPriority`). The [fix of HG9](hg9-join-retries.md) reduces the connections that viewers make. Neither removes the cause.
In a second run, all 38 grants were served, but their median was still 1.5 s. The cost was that 11 of 38 replays were served, against 27 of 35.
With the same number of joins for an unknown match sent to the relays, all 39 grants were served, with a median of 23 ms.

**Second attempt.** While the queue was full, the accept loop peeked at the ClientHello and reset a connection without priority at once, before it had a goroutine or TLS state.
The listener used `TCP_DEFER_ACCEPT`, so that the ClientHello had arrived. Three coordinators shared one core for 6 s, and each row is one run of each build.

| Connections per second | Median grant without the change | With it | Slowest 1% without | With it |
|---|---|---|---|---|
| 6,000 | 1.14 s | 0.54 s | 2.2 s | 1.7 s |
| 6,000 | 1.48 s | 0.44 s | 2.0 s | 1.2 s |
| 8,400 | 1.86 s | 0.78 s | 2.8 s | 2.3 s |

Every grant was served. At 12,000 per second, the experiment did not finish within 60 s with either build, with three cores for the load.
The change was not kept. It only makes a refusal cheaper: grants still take seconds, encoders still share the kernel's backlog, and any client can still ask for priority.

A fix needs a separate port for encoders and operators, which was not built.

**Tests.** `TestKnownBugHG32ClientWithoutATokenDisplacesAnEncoder` and `TestKnownBugHG32ViewersFillTheBacklogAheadOfAnEncoder` are expected to fail.
