# Rare late frames for viewers that obey Deadline

**Found by** 2 of 15 trials of `main_job` near its capacity, with one late frame each, and one run of `phone_networks` on a `policed` link. Those reports were not kept,
so the causes below are those of workloads that amplify the same conditions.

**Method.** 1,200 phones on kernel links (outages, dips and a queue of 100 ms) watched for 75 s, at a fixed bitrate. Two relays restarted in turn, and the third stalled for 45% of the time.
A throwaway build sent the scheduler's state with each frame that had no Deadline. The scheduler's model showed the same causes with a late driver and failovers.

**Causes.** No late frame had a Deadline, so the client was right. The relay had taken these frames for predictable.

| Cause | Fix |
|---|---|
| A resumed slow viewer starts in state reduced, and counted as [measured](../decisions/slow-joiners.md) at its first sample. Its queue had not been filled yet, and the first overflow cost a retransmission timeout | Its frames have a Deadline until the queue has held 150 ms without a loss, or the link has carried 2 s of the stream |
| TCP's state was read only when an acknowledgement was overdue. A late driver reads the acknowledgements first, so losses stayed unseen for seconds | Such a connection is polled in each run, and any lagging slow link every 700 ms |
| The slow start of bbr sent that connection's first window as one burst | It is paced at twice its rate until its first loss |
| A link that had overflowed earlier had a loss ratio below 0.5% | After a missing segment, every frame outside state full has a Deadline |
| A link that has lost its GOP is idle, so no acknowledgement is missing when an outage begins. A late driver enlarges the window, and the next keyframe fitted into it whole, over 1 s into the outage | A frame has a Deadline if nothing arrived in the 900 ms before its capture. A slow link withholds the last chunk until an earlier one is acknowledged |

## Result

| Workload | Before | After |
|---|---|---|
| Kernel links, late frames with seeds 1 and 2 | 32, 36 | 0, 0, before the last changes to the polling |
| The same with seed 3, on the final code | Not run | 1, [see below](#what-remains) |
| `BenchmarkUnannouncedDelays`, viewers of 10,000 with a late frame: resumers, idle links | 325, 4,782 | 0, 0 |
| Five mixed audiences of the model on new seeds, viewers of 50,000 | 58 | 0 |
| Reconnections in those: phones with outages, idle links with outages, a queue of 100 ms | 1,263, 3,805, 699 | 1,538, 4,826, 427 |
| Their frames | | +0.2%, -0.3%, +2.0% |

Half of those model viewers have a forced failover. `BenchmarkPhones` has none, and its reconnections did not change. A proxy hides the queue, so behind one a new slow connection always has Deadlines.

Copies of four scenarios with 20 viewers in each fast group and a fixed bitrate ran once on each build, side by side. None had a violation, and the same expectations held.

| Scenario | Change of frame efficiency, by group | Reconnections |
|---|---|---|
| `weak_links`, with half of its weak viewers, before the last changes to the polling | Within 0.001 | 18 become 25 |
| `phone_networks` | -0.001 to +0.008 | 370 become 338 |
| `short_queues` | -0.002 and +0.004 | 78 become 75 |
| `slow_phones` | Within 0.001. `audio_only` misses 2.7% of its sound instead of 2.3%, and the model shows no difference there | 151 become 156 |

## Each rule by itself, and what failed

Cells count the model's viewers.

| Variant | Result |
|---|---|
| Only the polling | On short queues, 4 instead of 27 of 12,000 get a late frame, and there are 0.8% more frames |
| Every new connection has Deadlines, as in 0.5.0 | None late there, but 6,000 phones reconnect 1,788 times instead of 747 |
| Deadlines only for frames with less than 1.2 s left | 1,690 reconnections |
| Polling, and Deadlines until the queue is known | None late, and 801 reconnections |
| The queue's depth in time instead of bytes | One late frame on kernel links: a dip makes a small queue look deep |
| The pacing | Of 10,000 that ignore Deadline on varying short queues, 7 instead of 12 get a late frame |
| The Deadline after an idle period | 0 instead of 4 of 4,000, but 2,413 reconnections instead of 1,787. Withholding the last chunk makes that 1,721 |
| Polling joiners too | At 500 kbit/s the mean first frame took 4.0 s instead of 3.4, because the first flight's losses raised the margin |

The first guesses were the client's timer and the write plan. Neither was involved.

## What remains

A Deadline on every frame would exclude these cases, but costs a phone a connection in each outage.

- The first overflow of a connection that has carried over 2 s of the stream without a loss. It was not observed after the fix.
- A relay that stalls just when it should reset a connection whose kernel holds an expired frame without a Deadline. With seed 3, a keyframe left the kernel of the stalling relay at an age of 2.26 s.
  It was beyond TCP's congestion window when it was written, so a Deadline for such frames would have covered it. It cost 3 to 7% more reconnections in the model, whose resets are never late, and was not tried on kernel links.
