# T42: Scenarios under the race detector lost frames at their joins

**Found by** a model that ran the end-to-end tests in a loop, many at once on 8 cores of a host with a load average of 58 to 281.
Four of 493 runs under the race detector failed with `fast_frame_loss`. The lost frames that the logs list were captured in the first 2 s, before any fault, and the bench found the runs valid.
Viewers reported silent or starved relays, and frames over 1 s old.

**Cause.** The joins are the scenario's peak of CPU time: `network_faults` then needs 2.4 cores under the race detector, and each relay a fifth of a core.
If all relays get much less, no failover can help. The bench declares a run invalid only if its own processes fall behind.
The four logs have no figures of the scheduler, so the cause is inferred from these runs of that scenario's first 5 s:

| Condition | Race detector | Runs that lost frames |
|---|---|---|
| Alone on 4 cores, which is its budget in CI | Yes | 0 of 2 |
| Two of those cores shared with 16 busy processes | Yes | 0 of 11 |
| Three copies on 4 cores | Yes | 6 of 22, and the bench found 21 invalid |
| All four relays on one core | Yes | 0 of 4 |
| The same with one or two busy processes on that core from 0 to 1.5 s | Yes | 0 of 8 |
| The same with two or five from 0.5 to 2 s, when the first viewers already play | Yes | 7 of 8, all valid |
| The same with five | No | 0 of 3 |
| One relay or origin paused for 0.4 to 1.3 s during the joins | No | 0 of 26 |

In the two traces that were read, each relay got 6% of a core and waited in the run queue for the rest of the time, while the load generator ran normally.
They look like the four logs: viewers leave silent or starved relays, and miss the frames up to the keyframe at 2 s. They were somewhat more severe, because the relays also refused viewers.

**Not changed.** No experiment found a fault of the product. The guarantee needs [relays with spare capacity](../../docs/guarantees.md), and CI gives each such scenario 4 cores.
A rule that excused a run whose relays lacked CPU would also excuse a relay that wastes it.
