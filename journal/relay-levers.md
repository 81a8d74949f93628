# More viewers per relay core

## Problem

`main_job` held about 1,000 viewers per provisioned core for three releases. A prototype cut a mixed viewer's CPU from 646 to 343 µs per second
on one machine, but passed no trial of the real `main_job` at 1,350 per core on another.

## Method

All figures are from a virtual machine with 32 AMD Zen 3 cores and nothing else running. A throwaway build logged each relay's load every 250 ms.
For a lever's own gain, four relays with 900 mixed viewers each switched it off in turn, for 2 s at a time. The sealer cannot be switched, so two of the four ran without it.

## Why the prototype failed

- **Its encryption was off.** It needed AVX-512, which that machine lacks. Go's AES-GCM and its copies took 19% of a full core. [The sealer](record-sealer.md) now has 256-bit code.
- **That machine is slower,** and the benchmark had run the XDP program on other cores. With the device's polls on the relay's core, a viewer cost 780 µs with every lever but the sealer.
- **A connection's start costs about 2 ms,** twice what the CPU model assumed. While a crowd arrived, the model took the difference for a
  cost of viewers, overestimated the load by a quarter, and then remembered it as a learned limit. Relays refused and revoked standbys, whose viewers failed over with a handshake each.
- **Admission was not the limit by itself.** Without it, three trials with 6,400 viewers had a p99 of 550 to 886 ms, and the survivors were down to three writes per viewer and second.

## Each lever by itself

LEVERS

## The CPU model

Only the ratios of its costs matter, because it measures one factor for the machine. Two errors grew as viewers became cheaper.

| Error | Evidence | Change |
|---|---|---|
| A handshake counted half of its cost | The factor was 2.45 with 211 handshakes per second, and 1.92 with 60 | It counts twice as much |
| Reserved bytes that were not sent counted at the cost of an unknown machine | A playing audience receives 92 to 100% of its reservations | Nine tenths count as all |

A relay whose viewers all wait for a match still assumes 1,200 per core, because it cannot know the audience.
