# One admission queue

Status: current. Package: `internal/node/admission`.

## Problem

Relays had a gate and a pool of handshakes. Coordinators and origins had three queues and a connection limiter for the same job. The gate
charged each refusal after the fact, so 8,000 of them left 199 s of debt.

## Choices

- **A turn ends before the work**, as in the coordinators' queue, so it needs no connection wrapper and also suits handlers that block. The
  key exchange after a HelloRetryRequest therefore no longer waits a second time.
- **Priorities age.** Strict ones would let any client starve the others by offering the priority protocol.
- **A standby cannot be told from a resume before TLS**, because a browser controls nothing in its ClientHello. On a full relay, its handshake
  counts as a refusal instead.
- **Refusals without debt.** Dropping the charges beyond the budget let a burst through for every token, about 100 handshakes per second
  instead of 20. A full node that has refused someone in the last second now charges before the key exchange.
- **The pause** before a turn was at most 8 ms, at a delay of 240 ms. In `cpu_at_125`, handshakes then kept a third of the core while live
  viewers waited up to 610 ms, and earlier viewers froze for 960 ms. Failovers no longer need handshakes, so the pause is now 8 ms at 200 ms and
  grows to 32 ms. Earlier viewers of `cpu_at_200` then froze for 482 ms.
- **A wait of at most 750 ms** was meant to tell the surplus sooner. The longest answer fell only from 2.9 s to 2.5-2.9 s, and in a burst that fitted,
  the p99 time to the first frame rose from 1.2 to 5.2 s. Relays now allow 1.5 s.

## Other roles

| Experiment, one run each | Result |
|---|---|
| `join-storm`: three one-core coordinators, 6,000 joins per second each | 1,030 joins served per second and core, all 40 grants and 40 replays, no quorum change, no dead node |
| `encoder-ramp`: two one-core origins, 3,000 matches in 4 s | 955 running, 95 to 105% saved in time, the rest refused |
