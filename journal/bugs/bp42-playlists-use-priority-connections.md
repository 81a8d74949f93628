# BP42: playlists used a relay's connections for grants

An independent model tester reported this as a lead. It was reproduced in a test, not with separate processes.

**Symptom.** A relay forwarded playlists, replays, lists and descriptions over the 8 connections that it reserves for encoders and operators.

**Cause.** Only tickets counted as viewers' requests, although a coordinator makes all of these wait for its CPU.

**Fix.** They use the viewers' connections. The cost is that they now share those 8 with forwarded tickets.

**Test.** `TestAudienceRequestsUseNoPriorityConnection` failed without the fix.
