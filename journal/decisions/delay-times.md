# Who knows the times of a delayed match

Status: current. Package: `internal/origin/delay`.

## Problem

A delayed frame needs two times: its arrival, which decides its release, and its capture, which decides whether it is too old. Archive nodes kept the first
in memory, and never had the second. A restart of each node lost the first ([BP107](../bugs/bp107-rolling-upgrade-skips-delayed-video.md), [WA259](../bugs/wa259-empty-delayed-replay.md)),
and the arrival passed for the capture ([WA260](../bugs/wa260-old-delayed-frames.md)). Wall clocks may decide neither.

## Options

All but the last were rejected on paper.

| Option | Outcome |
|---|---|
| Store the monotonic time with the boot ID | It survives a restart but no reboot. After a reboot only lower bounds of the ages remain, which make old frames look fresh |
| Put the capture age into each appended record | It needs a new append protocol. An age also omits the time in a paused node's socket, so the nodes would have to translate clocks |
| Let every origin hold all times, and pass them on | A standby would have to follow the whole delay instead of its last 5 s |
| **Exchange ages in the origins' polls, and fetch them from peers at a start** | No stored format or append changes, and an older node ignores the new fields |

## Choice

An age is a lower bound wherever it is received, so `nodeapi.ArrivalLog` merges any number of them by keeping the earliest time. No copy can release a frame early.
The active origin sends each node the ages of its new frames with its poll, and all of them to a new process. It repeats a report that took over 500 ms,
because a paused node reads it late. A node that starts fetches its peers' logs. A node that lacks the first frames' times says so, and a replay is then `unavailable`.

## Cost

The active origin now polls an unwatched delayed match too: two requests per second and archive node. It holds 48 bytes for each waiting frame.
With 50 unwatched delayed matches, an independent model tester measured 44 to 58% of a core on the origins instead of 33%, in single runs on a busy machine.

## What remains

- If every archive node and the origin that received a frame restart together, nobody knows its time. It is then skipped live, and replays are `unavailable` for up to the delay.
- The captures of an origin's last second are lost with it. Those frames count from their arrival.
- Nodes of 0.x and of commit `840b0266` neither send nor give out these times, so a rolling upgrade from that commit still skips frames.
