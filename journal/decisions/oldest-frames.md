# Which frames are the oldest on a full relay

Status: findings. Package: `internal/stream/fanout`.

## Problem

`main_job` held 1.04 times the viewers of `3c65ee8`, and the target was 1.3. Trials failed on the fast viewers' p99 frame
age or on the phones' frame efficiency, while the relays reported a utilization of about 0.7.

## Method

One relay core of an 8-core virtual machine served the audience of `main_job`, with standbys on the same relay and sessions
of 150 s. A throwaway build logged frame ages at the write, queue waits, key exchanges and collections every 50 ms.

## What the trace showed

One trial with 1,150 viewers:

| Period | Key exchanges per second | Fast viewers' frames older than 90 ms | Mean wait of the oldest queued phone |
|---|---|---|---|
| The last 2 s of the arrivals' handshakes | 205 | 24% | 216 ms |
| The 22 s after them | 34 to 91 | 0.06% | 12 to 71 ms |

- **The oldest frames come with bursts of handshakes.** The loop yielded after every millisecond, even while planned writes
  were overdue. In the steady period, about 60% of the few old frames coincided with one collection.
- **Phones waited although no write was due.** Early writes fill all spare CPU time, and shared one order with phones.

A profile with 1,400 viewers, which was beyond the capacity, in percent of the core. Interrupts are also counted in the
code that they interrupted, so the sum exceeds 100.

| Network interrupts | Send calls | AES-GCM itself | Handshakes and tickets | Reading acknowledgements | Ingest | Copies in user space |
|---|---|---|---|---|---|---|
| 32 | 22, of which 7 allocate and zero pages | 11 | 17 | 7 | 6 | 3 |

With 1,150 viewers, handshakes and tickets took 7%, the collector's worker 0.4% and `TCP_INFO` 0.4%.

## Each change by itself

Trials had 1,250 viewers, of whom 114 joined within 4 s of the measurement. Each machine ran the variants in a random
order. Cells are for four machines. A fifth was too slow for the load generator in 11 of 13 trials, and is left out.
A dash is a trial with the same fault. The first trial of the parent was invalid too, but less disturbed.

| First round | Fast viewers' p99, ms | Phones' frame efficiency |
|---|---|---|
| Parent | 173 / 125 / 157 / 148 | 0.653 / 0.690 / 0.661 / 0.675 |
| A: phones are due after 80 ms instead of 180 | 115 / 132 / 202 / 166 | 0.733 / 0.713 / 0.687 / 0.679 |
| B: early writes wait behind phones | 125 / 189 / 184 / 95 | 0.710 / 0.660 / 0.563 / 0.726 |
| B, and C: no yield for 5 ms while a write is due | 132 / 88 / 95 / 108 | 0.697 / 0.720 / 0.730 / 0.714 |
| B, and handshakes paced for a delay of 90 ms instead of 150 | 191 / 83 / 178 / 129 | 0.664 / 0.741 / 0.664 / 0.669 |
| B, and two frames per planned write | 111 / 129 / 76 / 134 | 0.690 / 0.663 / 0.729 / 0.672 |
| B, and D: no early writes or reads | 134 / 90 / 125 / 142 | 0.683 / 0.737 / 0.713 / 0.668 |

| Second round | Fast viewers' p99, ms | Phones' frame efficiency |
|---|---|---|
| Parent | 246 / 111 / 161 / 132 | 0.666 / 0.697 / 0.665 / 0.714 |
| C | 124 / 93 / 255 / 196 | 0.677 / 0.713 / 0.638 / 0.653 |
| **B and C (kept)** | 144 / 84 / 157 / 126 | 0.651 / 0.741 / 0.668 / 0.725 |
| A and C | - / 124 / 246 / 79 | - / 0.727 / 0.613 / 0.745 |
| B, C and D | - / 132 / 188 / 93 | - / 0.678 / 0.658 / 0.726 |
| B, C and `GOGC=200` | 481 / 82 / 278 / 78 | 0.619 / 0.745 / 0.570 / 0.746 |

B and C together lowered the p99 in 8 of 8 pairs, from a median of 152 to 117 ms, and raised the efficiency in 7. They were
chosen from the first round, and the second round's gain is smaller. Neither showed a gain by itself: each won 2 of 4 pairs.
The machines' noise is as large as any of these effects. The kept version also queues a session whose timer has expired with
the phones, so that a heartbeat waits no longer than before. These trials did not have that.

In `joins` at 480 to 700 per second, on one machine:

| Change | Result | Kept |
|---|---|---|
| B and C | Refusals in 1 of 3 trials, as for the parent | Yes |
| `GOGC=200` | Refusals in 1 of 6 trials instead of 4. It costs 23 MiB there, and 60 MiB with 1,250 viewers. An operator can set it | No |
| One stack growth per handshake | No fewer refusals in 3 trials | No |

A token cache and TLS resumption were not built. A viewer's three connections usually go to different relays, so both would
help mainly the benchmark, which has one.

## Violations

Invalid trials had late and lost frames. Among valid ones, the trial with a p99 of 481 ms had 118 `fast_frame_loss` and 2
`late`, and one overloaded `joins` trial had 54 `fast_frame_loss`. Two of 25 `joins` trials, one of them the parent's, had
`saved_frame_lost` (451 and 474). Their builds could learn a false uplink capacity when all viewers left, which refuses
the final replay. That cause was not verified for these two.

## Result, and the limit

One search of `main_job` alternated `b7504c9` with `3c65ee8` on 32 cores, and was stopped after eight trials, before either
system had finished. `b7504c9` also has a new placement and a new CPU admission, and its loop yields to handshakes that are
older than the due writes. So the search does not isolate B and C.

| Build | Viewers | Fast viewers' p99, ms | Phones' frame efficiency | Busiest relay's viewers | Result |
|---|---|---|---|---|---|
| `b7504c9` | 4,120 | 145 | 0.738 | 1,528 | Failed, with refusals |
| `3c65ee8` | 3,880 | 114 | 0.784 | 1,326 | Failed |
| `b7504c9` | 3,910 | 256 | 0.690 | 1,418 | Failed, with 66 viewers refused |
| `3c65ee8` | 3,680 | 72 | 0.791 | 1,252 | Passed, with the search's only violation, a late frame |
| `b7504c9` | 3,510 | 70 | 0.786 | 1,199 | Passed |
| `3c65ee8` | 3,780 | 72 | 0.790 | 1,301 | Passed |
| `b7504c9` | 3,700 | 78 | 0.781 | 1,261 | Passed |
| `3c65ee8` | 3,880 | 71 | 0.789 | 1,336 | Passed |

The highest passes are 925 and 970 viewers per provisioned core, a ratio of 0.95. The target of 1.3 is missed, and a
regression is possible. The first three trials all failed, one at a count that passed later, so the host may have been slower
then. 925 is 60% of the roofline of 1,540, which was computed on another machine.

The limit is the cost per byte and per packet: network interrupts, send calls and AES-GCM take about 60% of a full core. The
order of service only chooses whether fast viewers, phones or joiners wait, and `main_job` bounds all three. Phones have the
least margin, with an efficiency of 0.78 to 0.79 in passing trials against a minimum of 0.77.

The comparisons with Nchan and without host settings, and the search for joins, were not repeated.
