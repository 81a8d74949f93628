# A relay on a host that withholds CPU time

Status: current. Package: `internal/stream/overload`.

## Problem

In [the peak](peak.md#causes), a site whose host took 20 to 50% of its CPU collapsed. Its relays blamed their downlink, and one never shed a viewer.
The CPU model saw stolen time only while its loop was running, discarded every sample with a stall of 100 ms, and read the cgroup's quota once.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How to see withheld time | The larger of the kernel's stolen time and the lateness of a 20 ms timer, and at most the time in which the process was not busy | Stolen time alone, which shows neither a stopped process nor a hypervisor that does not report it |
| A quota also stalls the process | The cores are the lesser of the quota and the loops' time without stalls | Their product, which counts throttling twice |
| One pause | The mean of six samples omits the largest | An average, which one pause of 300 ms raises by a fifth |
| How viewers leave | The newest get the state `draining`, and leave once another relay has accepted them | Shedding on the estimate, which costs frames if it is wrong or nobody has room |
| When | Only after the node has lost 15% of its cores | At any high utilization. After a failover, all survivors would send viewers to each other |
| If all relays are slow | A quarter of the viewers are asked at a time, and nobody for 10 s if most stay | Asking all, each of whom then dials several relays |

The relay subtracts its recent stalls from the delays of its sources, forgets a suspected policer, and reports no newly struggling viewer.
An engine has a loop for each of the machine's cores, and gives sessions to the first `GOMAXPROCS`, so that it can use a quota that rises.

**Wrong guess.** The cost of a viewer counted in full only from half of the cores. A node with 40% of a core never reached that, fell back toward the cost of an unknown machine,
and moved more viewers for it: the model kept 471 where 640 was the target. That share now refers to the available cores.

**A second one.** The model averaged the busy share of its cores. When a real quota fell from 1 to 0.3, that average made viewers look three times cheaper,
and the utilization took 3 s to follow. The averages are now rescaled.

## Results

One relay core has 1,000 mixed viewers on kernel links, and loses 70% of its time in stalls of up to 150 ms. Two other relays have room.
In one run it had 429 viewers 1.7 s after the first stall, and then kept about 400 at a utilization of 0.8. No fast viewer missed a frame, and the longest freeze was 870 ms.

| Further runs, one each | Fast frames missed | Their longest freeze |
|---|---|---|
| The quota of a relay with 900 viewers falls from 1 to 0.3 cores for 6 s. About 400 move | 0 | 284 ms |
| Both of two relays, with 800 viewers each, lose 65% for 11 s | 0 | 926 ms |

In the second, the relays passed about a third of the viewers back and forth, because each accepts a moving viewer up to a utilization of 1.1. Their utilizations stayed between 0.7 and 0.9.
Refusing those viewers was not tried: each would dial several more times before the request ends.

None of these results has a run of the earlier code beside it.
