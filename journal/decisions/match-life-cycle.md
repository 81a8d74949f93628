# Match life cycle

Status: current. Package: `internal/coordinator`.

## Problem

A link opened before the start said that the match did not exist, for good. After two minutes without an encoder, viewers
were told that the match had ended, also if it continued. Only an encoder could end a match, and a backend had to poll.

The rejected options below were judged from the code, not built or measured.

## Waiting

| Option | Verdict |
|---|---|
| Poll a coordinator | Kept only for matches that do not exist. 40,000 viewers with video in 3 s would need over 13,000 requests per second throughout the wait, then as many handshakes |
| Long-poll a coordinator | The same handshakes at the start, and admission is decided only then |
| Schedule without origins | Roots would learn of the start only by a lookup, and every waiting viewer's route would lack origins |
| Epoch 0 with origins | Chosen. To a relay it is a live match whose encoder is silent, so the tree, the standbys and the reservations all exist before the first frame |

The first grant keeps the scheduled origins if they have room. Otherwise roots find the new ones by lookup, so their lookups
no longer back off; after ten minutes of silence they would have been 76 s apart. If both origins died during the wait, relays
reported `starved` and sent their viewers in circles. A root that awaits other origins now counts as synchronized.

## Interruption

Programs of the second version stop at End, and read `ended` with `abandoned`. So an interruption is an End with a flag, which
a waiting subscriber ignores, and the stored and listed states are unchanged. Having viewers reconnect after an ordinary End
would have caused a storm of tickets and handshakes, and released their reservations.

## Ending on request

An End marker on the encoder's own epoch would race with the next grant, and would need the last saved frame, which a third
archive node can exceed. The request instead takes one more epoch and ends that without frames. Fencing, sealing, the refusal
of an encoder that returns later, and the rebuild from the archive then need no new case. `ending` in the record excludes further
grants, and lets any coordinator finish the job.

## Webhooks

Events are written in the transaction of their change. A watch on etcd would lose those that a compaction removes while no
coordinator runs. An elected sender would stall if only it lacked the flags or a route to the receiver, so all coordinators
send, staggered by rank; the price is up to three times the retries at a failing receiver. `match.saved` is stored with
`match.ended` and held until it is true. The audit could have raised it, but takes 100 s per 100,000 matches, and would have
raised it again for every rebuilt record.

## Restarting `tuvalo up`

The guess was that it would have to keep its ports. It does not: publishers look up their origins' addresses, and viewers
fetch new tickets. Only the test was missing.

## Measurements

`scenarios/scheduled_8000.yaml`, once on 18 cores over loopback: the last of 8,000 viewers had video 806 ms after the first
frame, with no refusal, reconnection, missed frame or extra keyframe.

The guess that reservations alone make admission right was wrong for the CPU, because heartbeats understate the cost of
video. The same scenario with 3,800 viewers on one relay of one core, in runs that were not alternated:

| Variant | Waiting at the start | Frames missed in 10 s |
|---|---|---|
| Reservations alone | 2,304, 3,095, 3,192 | 97,008, 41,562, 84,831 |
| The bytes of an unstarted stream count twice toward the CPU | 2,162, 1,847 | 7,239, 0 |

The second variant also passed the whole scenario, in 528 ms.

## A failure after a restart

`TestPublisherAndViewerSurviveARestartOfUp` failed once in CI at `203f03f`. After the restart, the viewer reported a second connection to
`relay-0` and no error, but stayed at 92 frames until the timeout. 114 further runs passed, because the cause needs another cluster:
a parallel test's relay or origin can take a port that `tuvalo up` has released. [cluster-identity.md](cluster-identity.md) has the fix.
That run kept no logs, so it is explained only by its symptom. The test now prints the logs of the publisher and the nodes when it fails.
