# The peak in 128 sites

Status: findings. Package: `internal/testing/bench/runner`.

The peak failed on `3c65ee8`, where joins collapsed and saving fell behind, and that run bypassed the product's
placement. `peak_sites` and `peak_sites_tenth` replace the scaled scenarios of [scale.md](scale.md). **The first run of each was invalid and had violations**,
although joins and saving no longer collapsed. The whole peak has not run again. The tenth [passed on more machines](#three-more-runs-of-the-tenth), and [has not passed as its file has it](#the-tenth-on-the-release).

## Method

The test machines' tunnels cannot carry the viewers' traffic. So each edge machine (8 cores) is a site with two relays
and 2,344 viewers, which ask those relays for tickets. The last hop is loopback with simulated links.

- Each site draws from its own slices of the Zipf distribution, so it has about 30 matches.
- The 500 matches that are replaced are the least popular, with their 3.5% of the viewers.
- There are 30 origins and 40 archive nodes, not the 12 and 18 of `peak.yaml`, because of the tunnels. Each has 4 cores,
  as do the 3 coordinators and 14 encoder machines.
- A partition of one of a host's two relays selects its listener by port, its new connections by the process's group
  ID, and its open ones by address and ports. Cgroups and connection tracking were not tried: the first moves the
  process out of its supervisor's group, and the second would also track every viewer.
- For the whole peak, an 8 s loop of system calls and sleeps ranked the machines. The slowest 12 of 140 edge machines
  were left out, and the faster 30 of 70 became origins.

## Results

| | A tenth, `606968a` | The peak, `b7504c9` | Without site 122 | Without all 6 that fell behind |
|---|---|---|---|---|
| Sites with records | 13 | 122 of 128 | 121 | 116 |
| `late` | 2 | 14,727 | 19 | 15 |
| `fast_frame_loss` | 490 | 897,917 | 11,121 | 8,905 |
| `bitrate_decrease` | 0 | 49 | 52 | 52 |
| The other seven counters | 0 | 0 | 0 | 0 |
| Refused viewers | 0 | 74 | 1 | 1 |
| Fast headline viewers: frames missed | 0 | 111,738 | 300 | 0 |
| Their worst freeze (limit 1,000 ms) | 1,093 | 21,954 | 1,504 | 623 |
| p99 frame age, headline and ranked (limit 100 ms) | 200, 227 | 262, 212 | 250, 200 | 225, 161 |
| p99 first frame, worst fast group (limit 1,000 ms) | 1,147 | 957 | | |
| Video for the last fast waiting viewer (limit 3,000 ms) | 338 | 2,176 | | |
| p99 save latency outside faults, worst group (limit 200 ms) | 435 | 376 | | |
| Expectations that hold, of 23 | 14 | 12 | | |

The last two columns omit the viewers of machines whose load generator fell behind. They locate causes and are no result.

Six edge machines' records were lost. They were not copied, probably because they exceeded a size limit, and the machines
were released before a second attempt. Large records mean many gaps, and four of the six were among the slowest machines,
so **the true counts are probably much higher**. Their absence may explain `bitrate_decrease`: all ten examples are small matches
for which the checker knew no struggling viewer. A healthy edge's shard has 165 kB; copy the others one by one.

In the whole peak:

- All 8,693,684 frames were saved and replayed.
- No match entered a site more than twice, and no group got more than 0.13% of its frames from another site.
  Relay ingress was 3.1% of egress.
- 244 relays logged 707 parent changes. On `3c65ee8`, 256 logged 11,847.
- With a coordinator dead during the joins, the p99 first frame of `ranked_fast` took 809 ms, against 17 s.
- The last waiting phone had video after 5.2 s.

## Causes

These are the findings of the first runs. The later sections follow up on them.

**A site short of CPU collapses instead of shedding a part.** Site 122's machine lost 20 to 50% of its CPU time to its host, and was 94 to 99% busy from
117 s. Its relays first reported their inbound link, and redirected whole matches. One shed for CPU at 130 s, and the other never did. The redirected viewers
then received through the same machine's tunnel, and some had no video until the end. Real viewers do not share their relay's CPU and
link, so the method makes this worse. The tenth had one such machine, 95% busy, whose relays had every frame that fast viewers missed.

**Phones get late frames 5 to 7 s after they join.** All ten examples from healthy sites, and both of the tenth, had a link
of 979 to 1,161 kbit/s, a round trip of 143 to 158 ms, a queue of 168 to 206 kB and their first connection. The frames left the
relay at an age of 0.8 to 1.0 s and arrived at 2.02 to 2.17 s. That points to the scheduler, not to the machines.

**One match lost 8 frames on several sites at once.** `ranked-100` paused for about 1.2 s at 85.4 s, and its viewers then skipped the same frames. The cause is
above the sites, and was not found.

**Frame age and save latency.** Every site's worse relay had a p99 frame age of at least 114 ms, also on machines under 60% busy, so most
of it arises before the edge. The median clock error bound was 24 ms. Origins sent about 930 Mbit/s each through their tunnels. 13 of the 40 archive machines lost over 20% of
their CPU time, one 66%, and 92 of 96 warnings of slow saving named four of the six slowest by the ranking. In the tenth, one of three origins
lost over half of its CPU time for long periods. Its matches moved, and the other two then sent 1.4 Gbit/s each. These are correlations: no run separated machines from product.

**Coordinators used 0.8 to 1.5 cores each**, far more than the 0.37 measured earlier for the heartbeats of 256 relays. That includes the harness's two status requests per second. It was not profiled.

## One site

Before placement by site existed, one edge machine ran with a tenth's matches, origins and archive nodes. The p99 frame age was 28 to 59 ms, and
the p99 save latency outside faults at most 107 ms. It found two defects, with one relay killed from 80 to 90 s and the other partitioned from 108 to 116 s:

- Some fast viewers froze for the whole partition. A ticket with one candidate was never renewed, which `e935d75` changes.
- 23 frames were late on phones just after the partition. This was not run again.

## Wrong guesses

- Phones were expected to drift to the other site's candidate after each outage. They got under 0.1% of their frames there.
- Ranking the machines was expected to remove the slow ones. It found the tenth's slow edge, but an archive machine that had lost
  51% of its CPU time in the run lost 1% in the ranking. Twelve spares were too few: site 122 was the sixth slowest that remained.
- Giving the archive the slower machines assumed that a quorum hides them. With a third of them slow, many matches have two.

The next run needs fewer viewers per edge machine, and spares for every role.

## Three more runs of the tenth

All three were valid. The first two kept the audience, links, faults and expectations, but had 18 sites, 6 origins and 6 archive nodes. An edge machine then has about 1,670
viewers instead of 2,310, and the origin's failure moves a sixth of the matches instead of a third. A 4 s loop ranked 52 and 48 machines, of which 35 were used.
The third run is the unchanged file, on 25 of the second run's machines.

| | 18 sites, `eb1c663` | 18 sites, `d6720ba` | 13 sites, `d6720ba` |
|---|---|---|---|
| `fast_frame_loss` | 0 | 0 | **8,017** |
| The other nine counters, and refused viewers | 0 | 0 | 0 |
| Fast headline viewers: frames missed; worst freeze (limit 1,000 ms) | 0; 549 | 0; 555 | 0; 596 |
| p99 frame age: headline, ranked, ending, starting (limit 100 ms) | 55, 83, **121**, 76 | 51, 63, 64, 71 | **136, 343, 107, 356** |
| p99 first frame (limit 1,000 ms) | 140, 742, 691, 891 | 182, 768, 696, 804 | 221, 809, 753, 819 |
| Video for the last fast waiting viewer (limit 3,000 ms) | 177 | 229 | 285 |
| p99 save latency outside faults (limit 200 ms) | 27, 140, 187, 123 | 37, 101, 130, 106 | 41, **4,076**, 42, **3,564** |
| Base efficiency of the headline's phones (at least 0.80) | 0.870 | 0.868 | 0.864 |
| Expectations that hold, of 23 | 22 | 23 | 17 |

Each run saved and replayed all 866,731 frames, and no match entered a site more than twice.

**The first run's miss** is a figure that covers only 6 s. In them, one relay was silent for 350 ms, on a machine that lost a third of its CPU time to its host. Without that site it is 93 ms.
Nothing was changed for it, so the second run shows the machines' variation and no fix.

**The third run failed after the origin's kill at 122 s.** One of the two survivors then lost 45 to 57% of its CPU time to its host, and saved slowly on three
archive nodes. It was the parent in 250 of the 260 warnings of starvation until 130 s. All 20 examples of missed frames are from 128 to 131 s.

The product made that worse. A relay blames its own link when over a third of its matches lag, and here one origin supplied about half of them. 24 of the 26 relays
limited new matches, viewers that tried to move were refused, and most examples are single T1 frames, as when a relay pulls only the base layer. A relay with several parents now
requires lag from more than one of them. The tenth has not run since, so whether it would have lost no frame is not known.

A stricter rule required a third of the matches to lag without those of any one parent. `undersized_links` then missed its expectations in two of five runs,
with 24.4 to 28.9 frames per second. With the chosen rule it passed six of six, with 25.1 to 28.3. Before either, one of five runs missed them and one had
4 late frames, with 25.7 to 28.3.

## The 8 frames of `ranked-100`

The logs of that run no longer exist. At 85.4 s, 26 relays were down and nothing else had a fault. These faults were tried in the simulation, with 20 seeds each:

| Fault | Seeds in which a fast viewer lost frames | Freeze, and frames lost |
|---|---|---|
| Its relay is killed for 10 s | 0 | |
| The active origin is paused for 1.2 to 6 s | 0 | |
| Nothing from the encoder reaches the active origin for 1.2 s | 0 | |
| The same for 2.5 s | 20 | Over 2 s, and over 30 |
| That connection carries 10 to 40% of the bitrate for 2 s | 2 | 0.4 and 1.2 s, 12 and 60 |
| The same for 2.5 s | 14 | 0.2 to 1.6 s, 2 to 72 |

Only the slow connection loses frames after a freeze as short as the observed one. Its frames are already late when they stop, and the publisher skips to a keyframe.
So a slow tunnel between one encoder and its origin is the likely cause, but that is not proven. The publisher now
[tells a slow path from a dip of its own uplink](slow-path-to-an-origin.md), and moves to its standby.

## Coordinators' CPU

In the run of `eb1c663`, each coordinator used 0.20 to 0.29 cores after the warm-up. These are the shares in 15 s profiles of all three:

| Work | Share |
|---|---|
| The audit of the archive | 19% |
| Decoding the archive nodes' replicas | 8% |
| The reconciliation of the catalog | 9% |
| Serving HTTP, of which heartbeats are 8% | 21% |
| Go's scheduler and background garbage collection | 21% |

The audit reads every match, live ones too, at up to 1,000 per second on each coordinator,
so its cost grows until about that many exist. `record.Summary.Merge` alone takes 21%, within the audit and the reconciliation, because it encodes descriptors
and manifests as JSON and parses them again. It was left as it is: a direct merge would be a second copy of the rules on which durability rests, for a
fraction of a core. The whole peak was not profiled.

## The tenth after the changes for stalling hosts

One machine with 32 cores holds three of the tenth's 13 sites: 7,000 viewers, with all its matches, origins and archive nodes, and the faults of those sites.
`88be0893` passed that once, with 2.8% of the machine's time withheld. The fast groups' p99 frame ages were 86 to 99 ms, against a limit of 100.

That leaves a question which needs 25 machines. **Does the unchanged file pass with 30,000 viewers, when each origin serves 26 relays through a real network, and each host loses
CPU time on its own?** Its last run failed in exactly that part. The machines are the file's: 13 edges of 8 cores, 3 origins, 4 archive nodes and 2 encoders of 4 cores, and 3 coordinators of 2.
None is ranked or left out.

**The run of `06400ba4` was invalid, and two fast viewers lost frames.** It took 11 core-hours.

| Figure | Value |
|---|---|
| `fast_frame_loss`; the other nine counters; refused viewers | 118; 0; 0 |
| Expectations that hold | 23 of 23 |
| p99 frame age: headline, ranked, ending, starting | 50, 52, 29, 47 ms |
| Worst freeze of a fast viewer; worst p99 first frame | 889 ms; 778 ms |
| Frames saved and replayed; worst p99 save latency outside faults | All 866,731; 43 ms |
| Withheld CPU time over the run: median machine, worst edge, worst encoder | 7%, 28%, 37% |

The origin's failure cost no frame. One edge machine lost 51 to 63% of its CPU time from 33 to 53 s, and its load generator once did not run for 650 ms, which makes the run invalid.
Two of its viewers had joined 1.3 s before that stall ended, and missed 43 and 45 frames. Both of the site's relays had reported the stalls 20 s earlier, but they share that machine.

The first guess was that the stall had looked like a slow link. In fact both viewers had started at a keyframe that was 1.3 s old, and the frames expired while they caught up.
A joiner's margin allowed for a failover, but not for a stall. It now grows by the time that the relay has lost in the last second, so on such a host more joiners wait for the next keyframe.
In the scheduler's simulation, a stall of 400 to 900 ms just after the join cost 29 of 3,000 viewers a frame, and none with a margin of that length. A stall that is much longer than the recent ones can still do so.

The question stays open for `d39e9849`, which has that margin, and also plans writes by the frames' age and sends heartbeats as differences. An edge machine also runs its viewers, so a long stall there
invalidates the run. The next run therefore has three spare edges, and leaves out, before it starts, the three that lose the most CPU time in 10 s of load. The other roles get no spares.

**That run was invalid too, and one fast viewer lost frames.** It took 14 core-hours. All hosts were busier: the edges that were left out lost 37 to 66% in the ranking, and two that were used lost 30 and 36%.

| Figure | Value |
|---|---|
| `fast_frame_loss`; the other nine counters; refused viewers | 59; 0; 0 |
| Expectations that hold | 15 of 23 |
| p99 frame age: headline, ranked, ending, starting | **180, 172,** 84, **182** ms |
| Worst freeze of a fast viewer; worst p99 first frame | 1,170 ms, and **1,128** for the headline; **1,101** ms |
| Frames saved and replayed; worst p99 save latency outside faults | All 866,731; **1,096** ms |
| Withheld CPU time over the run: median machine, the three origins, worst edge | 15%; 25, 29 and 32%; 36% |

For 4 s samples, the origins lost up to 59, 54 and 83%, and all three reported stalls within the first 10 s, so no match had a steady origin to move to. The frame age was about equal on all relays, so it arose
above them. No run separated that from the new write plan. No viewer lost a frame to an origin, not even in the kill.

The one viewer was again a joiner that started at a keyframe 1.3 s old, on the edge whose load generator fell behind. That host was losing about half of its time, so the new margin was evidently far below the 0.5 s that was meant.
It came from the lateness of one timer, which misses short stalls and those of other cores. It now also follows the withheld share that the kernel reports. That has not run on several machines. The margin probably also
caused the late first frames, so on such hosts the limits on frame loss and on the first frame conflict.

The third run asks the same question of `f5419dce`, and whether that margin ends the joiners' losses. It has five spare edges and three spare machines of 4 cores, which the same ranking selects. The steadiest of the latter become origins.

**It was invalid, and by far the worst of the three.** It took 17 core-hours. The ranking did not help: machines that lost under 7% in it lost up to 29% in the run.

| Figure | All 13 sites | Without site 10, which locates the cause and is no result |
|---|---|---|
| `fast_frame_loss`; `late`; the other eight counters | **285,184; 85;** 0 | 0; 0; 0 |
| Frames that fast viewers missed; their worst freeze | **192,895; 21 s** | 0; 882 ms |
| p99 frame age: headline, ranked, ending, starting | **242, 215,** 75, **227** ms | **136, 119,** 73, **124** ms |
| Expectations that hold, of 23 | 12 | 14 |

Nobody was refused, and all 866,731 frames were saved, with a p99 of up to 2.1 s outside faults. The median machine lost 9% of its CPU time, and the origins 10 to 24%.

Site 10's machine lost 43 to 62% from 115 to 137 s, and was under 10% idle. Its load generator once did not run for 1.5 s. One of its relays had all its 2,290 viewers, since the other had been killed and restarted.
At 119 s that relay asked viewers to move, and a second later it began to shed them. They went to other sites, so their video then came through the same machine's tunnel, which costs it more than loopback.
Both relays then reported their inbound link, and the examples show freezes of 6 s on the other sites' relays. **So the collapse of a site that is short of CPU is not fixed for this method,** in which viewers share the CPU that they try to leave.
On one machine, with viewers on other cores, [a site that lost 65%](stalling-relay.md) cost no fast frame. The collapse has not been reproduced there, so it is not known whether real viewers would suffer it.

No joiner of the other twelve sites lost a frame, although one of their machines lost 29% over the run. Their p99 first frame was again about 1.1 s.

What these three runs suggest for the next:

- Reproduce site 10 on one machine first: both relays and their viewers on the same stalled cores, with the other sites behind a link that costs those cores time.
- An edge machine needs more idle time than 8 cores leave beside 2,300 viewers. The stolen share changes within minutes, so spares that are chosen beforehand do not replace that.
- The limits on frame age and saving failed whenever the origins and archive nodes lost over about a tenth of their time. All then stall at once, so moving work cannot help.

## The tenth on the release

Site 10's moves to other sites were [reproduced on one machine and have fixes](stalling-site.md), and an edge machine now needs 3.3 cores instead of 3.8. That machine has no tunnel, so it cannot show the collapse itself.
**Does the unchanged file pass with those fixes, when a stalling edge's viewers can reach other sites only through its tunnel?** That needs the file's 25 machines. Origins and archive nodes get 8 cores instead of 4,
because their limits failed whenever they lost a tenth of their time. No machine is ranked or left out.

**The run of `729c9544` was invalid, and two fast viewers lost frames.** It took 16 core-hours. No site collapsed, although two edges lost 54 and 71% of their CPU time for several seconds.

| Figure | Value |
|---|---|
| `fast_frame_loss`; the other counters; refused viewers | 119; 0; 0 |
| Expectations that hold | 19 of 23 |
| p99 frame age: headline, ranked, ending, starting | 69, 74, 31, 68 ms |
| Worst freeze of a fast viewer; worst p99 first frame | 1,203 ms; **1,234** ms |
| Frames saved; worst p99 save latency outside faults | **840,033 of 866,731;** 122 ms |
| Withheld CPU time over the run: median machine, worst edge, worst archive node, worst encoder | 9%, 27%, 43%, 54% |

The unsaved frames were a mistake in the set-up: the archive nodes were on volumes of 8 GiB, which filled in the last seconds. The nodes refused further frames with that cause, and every confirmed frame was replayed.
The two viewers had joined the edge that lost 71% about 2 s before both of its relays stalled, which is [BP3](../bugs/bp3-two-relays-at-once.md). That machine's load generator did not run for 626 ms.

Since then, [a joiner ignores a stalled standby's late Pong, and short stalls add no margin to a join](stalling-site.md). The next run asks **whether those two changes end the joiners' losses and
late first frames, and whether every frame is saved with enough disk space.** It has the same machines, and is the last for this release unless it passes.

**The run of `9852a842` was invalid too, with one late frame and one fast viewer who lost frames.** It took 15 core-hours.

| Figure | Value |
|---|---|
| `fast_frame_loss`; `late`; the other counters; refused viewers | 59; 1; 0; 0 |
| Expectations that hold | 21 of 23 |
| p99 frame age: headline, ranked, ending, starting | 44, 49, **376,** 57 ms |
| Worst freeze of a fast viewer; worst p99 first frame | 1,031 ms; 809 ms |
| Frames saved and replayed; p99 save latency outside faults | All 866,731; **712** ms for `ending`, and at most 186 for the others |
| Withheld CPU time over the run: median machine, worst edge, worst origin | 6%, 16%, 19% |

Both violations are from one stall of one edge machine at 37 s, in which its load generator did not run for 629 ms.

- The late frame left the relay's kernel at an age of 2.06 s. [That is reproduced on one machine](../bugs/rare-late-frames.md#what-remains), and is open.
- The viewer had joined 0.6 s before that stall, at a keyframe from before its join, and missed 44 frames. Its dial of the other relay had been refused, although that relay was listening. That refusal is not explained.
- The figures of `ending` cover only the 6 s after the warm-up. One origin lost 11 to 23% of its CPU time in them, and one archive node 13 to 20%. No log shows the cause.

The first frames now hold. **The whole peak did not run, because the tenth has not passed.** In each of the last five runs, at least one of 13 edge machines stalled for longer than the harness allows its own viewers.
With 128 such machines a valid run is not to be expected. It needs hosts with dedicated cores, or a network that lets the viewers run on other machines than their relays.
