# Reserving what a viewer can come to need

Status: current. Packages: `internal/stream/overload`, `internal/stream/fanout`.

## Problem

A reservation followed what a viewer got at the moment. It grew without any admission when a picture moved ([BP125](../bugs/bp125-still-input-overfills-relay.md)),
a link recovered ([BP126](../bugs/bp126-recovering-viewers-overfill-relay.md)) or a keyframe came ([BP128](../bugs/bp128-keyframe-bursts.md)), and admitted viewers lost frames.

## Decision

A reservation has three rates. The peak rate decides which new viewers the uplink takes. The rate of a moving picture predicts the CPU time.
The present rate decides who may fail over, and whether a lasting queue sheds anybody, because an estimate must not cost an admitted viewer frames.

| Alternative | Why it was not built |
|---|---|
| The peak rate for the CPU too | A third of the main job's viewers are weak, so relays would refuse viewers who fit. A busy relay also has batching in reserve, and a link has nothing |
| Limit a recovered viewer's layers until its full rate fits | It wastes no capacity, but a viewer with a fast link would then miss frames, and the scheduler needs a further limit |
| Every match reserves its keyframes' burst | Those of different matches seldom coincide, so many matches with long GOPs would reserve a multiple of their need |

## Effect on other workloads

One run each, on eight cores without pinning, and far below the CPU's capacity. No viewer was refused, and no fast viewer missed a frame.

| Scenario | Longest freeze of a fast viewer before, ms | After |
|---|---|---|
| `main_job` with 800 fast and 400 weak viewers | 589 | 265 |
| `relay_failover` with 600 and 300 | 717 | 810 |
| `tight_failover`, both at once, so that both missed its limit of 1,000 | 1,461 | 1,175 |
