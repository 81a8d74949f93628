# Checking every frame of every viewer

Status: current. Package: `internal/testing/bench/audience`.

The load generator shares a machine with the relays, and at the peak its hosts cannot talk to each other. It still has to
judge each frame that each of 300,000 viewers receives.

## What a worker keeps

| Option | Outcome |
|---|---|
| A record per receipt, judged at the merge | Rejected on paper: about 800 million receipts at the peak |
| Regenerate each payload at the viewer | Rejected on paper: payloads depend on bitrate and keyframe commands that the worker never sees |
| Judge on arrival, and send digests | Chosen |

A frame's tag says what it claims to be, so order, references and age are judged on arrival. The tag is then verified with
the payload: against the worker's first copy, and through a bitmap and a sum against the encoder's log. Viewers are a pure
function of the scenario and seed, so nothing about links, sessions or who struggled when has to be sent.

`BenchmarkPeakWorker` simulates one of 130 workers at 25 frames a second: all results compress to 20 MB, and recording costs
under 170 ns per receipt. `BenchmarkSummarize` gives 2.9 bytes per encoded frame, or 26 MB for the peak's 9 million. Two
of those bytes are the fingerprint, which is why it has only 16 bits.

The optimum is exact dynamic programming over Pareto fronts of frame count and link finish time. It takes 2.6 ms for a
minute of one viewer, and a test compares it with exhaustive search.

## Cost

At first, payloads were hashed when they were read, and their description waited in the simulated link. 8,000 viewers at 1.5 Mbit/s
used 4.9 cores and 690 MiB in two workers: 20 µs per frame, of which 18% is the read, 22% TLS and 9% acknowledgements.

At 250 kbit/s 2,000 viewers still cost a core, and the profile pointed to cache misses: each viewer was loaded once for the read, again for the arrival,
and twice for an acknowledgement. But the downlink is first-in, first-out, so nothing can overtake a message that has entered
it. The client now handles the message at once, with its future arrival time, and only what it sends waits for real time.

Cores for the 15,000 viewers of `wide_tree`, without its faults and unwatched matches, in alternating runs. In the first
round the host was taking CPU time from the machine. Of the six runs with the old product, five were invalid; with
the new one, both of the first round.

| Product | Load generator | Cores | Fast viewers' p99 frame age, ms |
|---|---|---|---|
| Old | Old | 7.2 / 8.0 / 8.3 | 451 / 51 / 42 |
| Old | On link time, with raw system calls and huge pages; the encoder workers changed too | 6.3 / 7.0 / 6.9 | 415 / 19 / 17 |
| New | The same | 7.5 / 7.2 / 7.5 | 28 / 14 / 15 |
| New | Polling every 3 ms instead of 1 ms (not kept) | 7.2 / 7.1 / 7.2 | 41 / 14 / 15 |

On a busy machine the longer interval had seemed to save a fifth.

## Reconnection storms

A relay with 8,000 resuming viewers was killed. One run each on a shared machine, whose load also differed.

| Handshake code | CPU in handshakes | Longest time between polls | Longest freeze |
|---|---|---|---|
| A semaphore, released around each read of half a TLS record | 15 s, about 15,400 connections | 316 ms; invalid | 5.0 s |
| One read per flight; handshakes in progress go first; a yield after each acquisition | 5.5 s, 8,468 attempts | 91 ms | 1.16 s |

In the first, every handshake queued about a dozen times behind all the others, so none ended before the clients' second
attempts began and doubled the storm. The three changes were not measured separately. A handshake now costs 0.65 ms.
Offering only X25519 would be cheaper, but would also spare the relay work that real browsers cause.

## Receive times

The time of the read was the first choice. A loop decrypts one keyframe for hundreds of viewers in turn, so its own queue
counted as frame age, and a late poll could not tell a frame that left the relay at 1.99 s from one that left at 2.003 s.
`SO_TIMESTAMPNS` gives the kernel's receive time of the last byte read, which is still an upper bound for earlier bytes.

## A fair result for Nchan

Nchan had got 1,500 viewers per core at `5f04de5` and 1,165 later, and the load generator's changes were the suspect. That was a
wrong guess. Alternating searches gave 1,300 / 1,365 / 1,365 with the old generator and 1,080 / 1,365 / 1,365 with the new one.

In the low search, Nchan's cost rose from 20 to 26 µs per viewer-frame for half a minute, presumably because of the host's other load.
Nchan cannot coalesce, so that fails a trial at 80% of its capacity, and the search never tried above a failure. It now repeats
the failure that would end it, for both systems. A longer slow period still lowers a result: on a disturbed host the new search
gave 1,150 / 1,120 / 1,210, where the first two would have ended at 1,020 and 970.

| Variant of Nchan's trial | p99 with it, ms | Without, ms | Kept |
|---|---|---|---|
| No huge pages or forced collection in the generator; 2,900 viewers | 154 / 287 / 420 | 147 / 635 / 77 | No |
| cubic for the system's bbr; 2,900 viewers | 182 / 140 / 129 | The same runs | No; the CPU cost is equal |
| `tcp_nodelay off`; 2,400 viewers, both at the same time on a busy machine | 138 / 174 / 137 / 233 | 911 / 1,802 / 256 / 202 | Yes; 2% less CPU |

Nchan's viewers had also run with the default `GOGC`, and Tuvalo's with 600. Both now use 600.
