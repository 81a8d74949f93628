# More viewers per relay core

Status: current. Package: `internal/stream/fanout`.

## Problem

`main_job` held about 1,000 viewers per provisioned core for three releases. A prototype cut a mixed viewer's CPU from 646 to 343 µs per second
on one machine, but passed no trial of the real `main_job` at 1,350 per core on another.

## Method

All figures are from a virtual machine with 32 AMD Zen 3 cores and nothing else running. A throwaway build logged each relay's load every 250 ms.
For a lever's own gain, four relays with 900 mixed viewers each switched it off in turn, for 2 s at a time. The sealer cannot be switched, so two of the four ran without it.

## Why the prototype failed

- **Its encryption was off,** if it ran on this kind of machine. It needed AVX-512, which that machine lacks. Go's AES-GCM and its copies took 19% of a full core. [The sealer](record-sealer.md) now has 256-bit code.
- **That machine is slower,** and the benchmark had run the XDP program on other cores. With the device's polls on the relay's core, a viewer cost 780 µs with every lever but the sealer.
- **A connection's start costs about 2 ms,** twice what the CPU model assumed. While a crowd arrived, the model took the difference for a
  cost of viewers, overestimated the load by a quarter, and then remembered it as a learned limit. Relays refused and revoked standbys, whose viewers failed over with a handshake each.
- **Admission was not the limit by itself.** Without it, three trials with 6,400 viewers had a p99 of 550 to 886 ms, and the survivors were down to three writes per viewer and second.

## Each lever by itself

Cells are µs per viewer and second, for each relay. The host withheld 0.3% of the CPU in the first run, and 18% in the second, which is therefore weak evidence.

| | All levers | No prefetch | No filter | No planned writes |
|---|---|---|---|---|
| First run: XDP, no sealer | 775 / 788 / 791 / 868 | 776 / 772 / 782 / 898 | 889 / 893 / 871 / 987 | 976 / 945 / 975 / 1,094 |
| Second run: tc, without / with the sealer | 826 / 727 | 842 / 743 | 867 / 818 | 979 / 862 |
| Second run: XDP, without / with the sealer | 820 / 837 | 846 / 823 | 922 / 922 | 988 / 980 |

| Lever | Its own gain |
|---|---|
| Planned writes | 15 to 21%, at this load. A full core batches anyway |
| The filter | 9 to 13% at XDP, and 5 to 11% at tc. The program stayed attached in the comparison, and takes about 3% of the core |
| The sealer | 12% and none in the two pairs of relays, whose cores differ by as much. In profiles of a full core, encryption and its copies fell from 19.4% to 9.6% |
| Prefetching | 0.7% on average, between −2 and 3%. The prototype had 7 ± 4% on a Zen 5 |
| Slower replacement of standbys | Not isolated. A survivor did 46 to 59 handshakes per second after the failure, where the prototype had 140 to 200 with 9 s |

On a veth device, XDP copies every packet, which took 3 to 5% of the core in a profile. The second run does not separate the two hooks, and a relay uses tc there.

## Whole trials

Each row is one trial of `main_job`. None passed. They precede the join in one connection.

| Viewers | Variant | Withheld, % | Fast p99, ms | Phones' efficiency | Fast frames missed | Refused |
|---|---|---|---|---|---|---|
| 6,400 | No sealer, the earlier CPU model | 3.6 | 282 | 0.49 | 271,900 | 1,971 |
| 5,400 | The same | 0.3 | 250 | 0.59 | 65,720 | 451 |
| 5,000 | All levers | 18.5 | 748 | 0.51 | 174,700 | 368 |
| 5,000 | Two frames per write | 14.1 | 681 | 0.52 | 117,700 | 195 |
| 5,000 | No planned writes | 0.1 | 121 | 0.753 | 0 | 0 |
| 5,000 | Phones due after 60 ms instead of 180 | 0.2 | 105 | 0.777 | 0 | 2 |
| 5,600 | The same, under `perf` | 6.1 | 177 | 0.754 | 227 | 20 |

The two trials with more than 10% withheld were invalid, so the phones' deferral has no clean comparison. The shorter one was kept, because
its trial was the best and the prototype had found the same. In that trial, first frames took up to 4 s: during the arrivals, handshakes waited over 300 ms, and tickets said that the service was full.

## What is left

A survivor with about 1,900 viewers, in percent of its core:

| Polling the veth device, and the filter | TCP input | Forwarding and other interrupts | Send calls | Sealing | Reading Acks | Loop and scheduler | Handshakes | Other | Idle |
|---|---|---|---|---|---|---|---|---|---|
| 16 | 13 | 14 | 16 | 9 | 7 | 12 | 4 | 6 | 3 |

Packets take 43% before any send call, and a dropped acknowledgement still costs its poll. The target of 1,600 per provisioned core needs 2,130 viewers on a survivor
with CPU to spare for a keyframe, or about 420 µs each. This machine needs about 520. A network card that drops at XDP would avoid much of the first and third columns, but none was available.

## The CPU model

Only the ratios of its costs matter, because it measures one factor for the machine. Two errors grew as viewers became cheaper.

| Error | Evidence | Change |
|---|---|---|
| A handshake counted half of its cost | The factor was 2.45 with 211 handshakes per second, and 1.92 with 60 | It counts twice as much |
| Reserved bytes that were not sent counted at the cost of an unknown machine | A playing audience receives 92 to 100% of its reservations | Nine tenths count as all |

A relay whose viewers all wait for a match still assumes 1,200 per core, because it cannot know the audience.
