# T13: some tests were less strict than in `3c65ee8`

**Found by** a model that had written none of the changes. It compared the scenarios, the checker, the simulation and the 54 test functions that had disappeared.

| Change | Verdict |
|---|---|
| The checker | It is as strict, and stricter for viewers that wait for a match. `saved_without_quorum` now accepts any replica set that was in use for the frame, because archive nodes can be replaced. |
| The simulation | It is stricter: distant joiners lost their exemption, and relays must be balanced within 15% instead of 20%. CI still runs 4,000 seeds. |
| `keyframes_and_bitrate` | The bitrate had 24 s to fall, and has 18 s again. Joins still have 11 s instead of 5 s, because [a busy machine](../decisions/test-duration.md) exceeded that. |
| Seven scenarios for several hosts, `rehearsal*` and `peak_*` | They had been deleted, and are restored unchanged. They parse, but were not run. |
| The accuracy of the CPU's and the uplink's capacity | The rewritten tests had wider limits. Three tests have the earlier limits again, 10% and 5%. Keyframes reveal an uplink's capacity from 68 of 160 viewers in the new model, and did from 60 in the old one. |
| The intervals between restarts of congestion control | The test was gone, and is restored. Its two steps on heavy loss are not, because a short queue now has [other rules](../decisions/driving-tcp.md). |
| The other test functions | They were renamed, or their mechanism was removed or replaced by the [overload controller](../decisions/overload-controller.md), which has its own tests. |

**Cost.** None.
