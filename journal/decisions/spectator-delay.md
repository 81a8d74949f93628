# A spectator delay that reads no wall clock

Status: current. Package: `internal/origin/delay`.

Model-written. The code is in `internal/origin/delay`, `internal/archive/store/arrivals.go`, `internal/relay/replay/delay.go`,
`internal/coordinator/delay.go` and `internal/cluster/delay.go`.

**Problem.** A delay in the page is useless against cheating: a `replay` token played 2.3 s behind live. Every way to learn of a match
has to obey one release time, through failovers, restarts, a loss of etcd and wrong clocks.

## The ways to learn of a match

The list came first. `e2e/delay_probes_test.go` has a probe for each, and the tests run all of them during faults.

| Way | What it told | Closed by |
|---|---|---|
| Live frames, StreamConfig, End | Everything | The origin's delay line |
| Heartbeat and Pong | The newest frame, and so the end | The spectators' stream announces only released frames |
| A viewer's own `undelayed` in Subscribe | Everything | The relay replaces it with the token's scope |
| A relay's lookup of a silent match | The end | It takes a withheld end for a live match |
| `replay`, `recording`, `recording.mp4`, `index.json`, `media.m3u8`, a guessed segment name | Frames, the last timestamp, gaps, the end | One cut of the plan from which they all derive |
| `index.m3u8` | The end, by `AVERAGE-BANDWIDTH`; later codecs and bitrates | Only the released configurations |
| The claims of a signed URL | `finished`, `last_sequence` | It is signed for the hidden record |
| The claims of a route, and `epoch` | An end on request, which takes the next epoch | Both say epoch 1 |
| The match, lists, `stalled`, the errors of a ticket request | The end | The hidden record, also in the relays' snapshot |
| A CDN, or a relay's cached listing | A caster's copy | Another URL token, and another listing |
| `viewer_count` | Casters leave at the end | They are not counted |
| Retention | A deletion implies the end | It waits |

The response time of a replay can still rise while the decision on an ended match is pending, as it does at any change of ledger.

## Who knows the delay

| Option | Why not |
|---|---|
| A field of the record, the grant, the descriptor, the URL token and the route | Five copies and three merge rules. A record that is rebuilt from a backup or from ledgers alone would have a delay of 0 |
| **A suffix of the match key** (chosen) | Nothing can name the match without its delay |

## Who knows a frame's age

| Option | Why not |
|---|---|
| `ReceivedAt` against the reader's wall clock | A clock that is ahead by the delay releases everything |
| The publisher's timestamps | Nothing ties them to real time |
| A position in etcd | A write per second and match, conflicts with every conditional request, and no replay without coordinators |
| **Each archive node's monotonic time since it got the frame** (chosen) | It is a lower bound, so the highest answer is safe. A restarted node knows only its uptime, and the other two know better |

The end is timed in the same way by coordinators, which then write `ReleasedEnd`. That makes old recordings independent of the archive nodes' uptime.

## Failover

The plan was to refill the standby's queue after a failover. That needs a trigger, and the publisher cannot give one after its End.
Instead every origin with subscribers reads what it lacks 5 s ahead, and sends it, and the roots drop the duplicates. A failover, a restart, a new epoch
on other origins and a full memory budget then use the path that runs all the time. It costs one more read of the match and a second copy to each root.

`scenarios/spectator_delay.yaml` (one run, one shared machine) kills, pauses and partitions origins, wipes an archive node and stops the coordinators' quorum.
No frame was early. The 200 fast viewers of the matches with a 10 s delay missed no frame, and their longest freeze was 434 ms.
A queue of 2 minutes at 2.5 Mbit/s with audio took 40.8 MB of heap; the estimate that the origin reserves for it is 49.5 MB.

## Wrong guesses

- **The release could count from the capture time.** That would hide an uplink's stall from spectators, and it was built first. But a publisher whose capture times are
  60 s too old would release 60 s early and look healthy, and even a right one errs toward older by the return path's latency. The release counts from the arrival.
  The shifted capture time only gives the age, so spectators get the undelayed stream with all its stalls.
- **A heap would do for the queue.** A backfilled frame must take the release time of its successor, or it holds back the frames behind it. That needs the neighbor, so the queue is a sorted slice.
- **`admin` could include `undelayed`,** as it includes every other scope. An operator who puts the page on the venue's screen would then show the undelayed match to the players.
