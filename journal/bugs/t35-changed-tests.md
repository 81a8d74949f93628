# T35: a check of the tests that changed after `05e1b9a`

**Found by** a model that had written none of the changes. It compared every changed or removed test with its predecessor, as for [T13](t13-tests-that-lost-strictness.md).

| Change | Verdict |
|---|---|
| The browser probe (T14) | It is as strict. Every picture is still hashed, and the failover test runs in parallel again, as in `3c65ee8`. |
| The playlist with any timing (WA125) | It had lost the comparison of the header, and the bound on a segment before a pause. Both are restored. It accepts a changed target duration only where the fix needs one. |
| The growing MP4 file (WA101) | It accepts a change of four bytes to one exact value, which the fix needs. |
| The keys of schedules (LD3, WA52) | They are as strict. Both former expected failures failed in 3 of 3 runs with the earlier choice of the key. |
| The late viewer (HG69) | The ordinary test lacked the expected failure's earlier viewer, and has it again. |
| The unfinished replacement (HG61) | The dropped case of a replacement that is being decommissioned is now an ordinary test. |
| Concurrent grants (T17) | It is as strict for 2 s. After that it accepts the further grants that the design allows. |
| The departed relay (BP58) | The origin's state and the coordinator's answer are tested apart. The call between them had no test, and now has one. |
| The gap of one T1 frame (WA100) | The resources must still agree, but now on fewer frames, as its entry explains. |
| The race detector's pass (T20) | Every test still runs, unchanged. Fewer run at once, so the pass sees less contention for CPU. |
| Mock servers (WA145), certificates (HG108), bursts (WA96, WA98), the writer's close (T18) and the others | They are as strict or stricter. |

**Cost.** None.
