# The loss of a site, and BP29 (narrowed)

Status: current. Package: `internal/session/subscription`.

`site_loss` ran on 15 machines in three sites, 80, 115 and 150 ms apart, with 0.5% loss each way and an MTU of 60,000 bytes. Each row is one run.
No run lost a saved frame. Its six expectations hold in the last three runs, but **the scenario still fails on `fast_frame_loss`**.

| Version | Worst freeze | Frames missed |
|---|---|---|
| A viewer returns to its site as soon as a standby there answers | 5.5 s | 1,316 |
| It returns through a paused subscription, and dials another site earlier | 3.1 s | 274 |
| Also, a prototype of the longer lag limit for a relay that has not measured its round trip | 3.8 s | 429 |
| `2419427`. Invalid: a viewers' machine lost up to 80% of its CPU time to its host | 14.3 s | 64,055 |
| `c6fcbeb`: a shorter backfill, and failover to the site of an origin | 2.78 s | 1,292 |
| `20fda1b`: also no reset of a child relay, on less disturbed machines | 2.74 s | 170 |
| `d6720ba` | 2.55 s | 186 |

In the first run, viewers left healthy relays for ones that had just resumed from a pause and lacked the match.
The third change showed no gain. It stays because a handshake at 150 ms otherwise outlasts the limit, as its unit test shows.
One more run was lost, because the harness measured clocks until a distant coordinator had no time left to start.

## Why a relay needed over 2 s to start a match

The fault simulation had no slow start between nodes. With the model of TCP between sites, it showed the freezes at once.

1. The viewer's handshake and then the relay's take about 1.6 s from the fault, and both connections are cold.
2. The backfill began with the oldest frame. The parent held back each frame that it predicted to be late until that expired, and
   the next one was then as close to its deadline. So the connection carried about one frame per round trip, and its window hardly grew.
3. If such a frame expired in the kernel, the parent reset the connection, and everything began again.
4. The keyframe reached the relay at an age of 1.2 to 1.5 s, too old for a cold viewer, who then waited for the next.

`TestViewersOfALostSiteReturnToVideo` pauses the only site with viewers, and one origin. These are 100 seeds with 0.5% loss:

| Option | p90 freeze | Worst | Seeds over 3 s |
|---|---|---|---|
| Before | 3.36 s | 5.46 s | 22 |
| No reset of a child relay | 3.45 s | 4.57 s | 24 |
| Also never hold back a child's frame | 3.05 s | 3.88 s | 19 |
| Only a backfill that slow start delivers in 400 ms | 2.99 s | 4.47 s | 14 |
| A: only a backfill that slow start delivers before its first frame expires | 3.04 s | 3.75 s | 17 |
| A, and the viewer's relay requests a keyframe | 3.04 s | 3.75 s | 17 |
| A, and trust the viewer's claimed rate although it has lost its reference | 2.87 s | 3.43 s | 11 |
| A, and begin a distant backfill at the newest keyframe | 2.68 s | 3.75 s | 9 |
| B: the ticket's other site is that of an origin | 1.57 s | 3.05 s | 2 |
| **A and B** | 1.57 s | 3.97 s | 1 |

The keyframe request was expected to gain most, and changed nothing. The origin takes a keyframe under 1.5 s old as the answer, and
after that the periodic one is too close. No option on the relay removes the second cold connection; B does. It applies only if the
origin's site has room for all viewers of the lost one, and only to a match that needs at most two relays, because a larger one is in every site already.

The final code, for 161 seeds: a kill froze viewers for at most 1.39 s, or 1.84 s with loss, and a pause for 1.80 s. A pause with loss
exceeded 3 s for 2 of 601 seeds, and for 4 on `d6720ba`, with up to 4.21 s, so the test omits it. In the one such seed that was traced, the new relay reset the viewer for an expired
frame. The viewer then dialed the paused relays of its own site first, for 1.1 s each.

## The start of a match without a fault

A distant relay declared itself starved during its own backfill, and its viewers moved to a relay that had to start the match too.

| Simulation, 101 seeds | Seeds with a starved relay |
|---|---|
| Before | 61 |
| A | 55 |
| The lag counts from the first chunk | 26 |
| **Both** | 0 |

Real TCP still starved. With the large MTU, the congestion window began at 360 kB, so A omitted little, and the receive window stayed at 89 kB for
four round trips. 12 of 21 connections were closed after about 0.85 s with their backfill unsent. One run each, with 16 matches on two machines 150 ms apart:

| Version | Connections to the origin | Times starved | p99 first frame | Frames missed |
|---|---|---|---|---|
| `c6fcbeb` | 48 | 17 | 5.2 s | 210 |
| **A child is reset only if a frame stays unsent for 2 s** | 23 | 8 | 3.8 s | 0 |
| Also the receive window limits the estimate of slow start | 22 | 7 | 3.8 s | 205 |

## A failed attempt at BP29

Each cell counts the seeds of 100 in which a viewer of the lost site missed frames in the simulation. A killed site cost no frame with any option.

| Option | Pause | Pause with 0.5% loss |
|---|---|---|
| Unchanged | 17 | 22 |
| The standby is always in the other site | 5 | 10 |
| The viewer dials the other site as soon as its relay is silent, without waiting for its standby's answer | 4 | 9, and one freeze of over 3 s |

Neither removes the bug. The probable reason is that a standby subscribes to nothing, so the other site's relay must still start the match over a cold connection.
Both also make the common fault, that of one relay, more expensive. With the first, its viewers leave their site. With the second, each of them starts a TLS handshake
in another site although its standby works. Those costs follow from the code, and were not measured. Neither option was kept.
What remains untried is to keep each match running in the other site, which costs its bitrate between the sites at all times.

## An earlier and shorter dial

| Change, cumulative | Seeds of 100 that miss frames in a pause | With 0.5% loss | Median freeze without loss |
|---|---|---|---|
| None | 17 | 22, from the table above | 1,149 ms |
| The Subscribe carries the cursor, which saves a round trip | 3 | 5 | 1,034 ms |
| The dial follows the standby's round trip by 30 instead of 200 ms | 1 | 4.5 | 874 ms |

The early dial is cheaper than assumed above. An idle standby answers before it, and a busy one mostly before the TCP handshake with a distant site has ended, so no TLS handshake begins.
Viewers beyond 120 ms have their [second standby](../bugs/bp3-two-relays-at-once.md#a-later-second-standby) in the other site. For all viewers, that would add half to the relays' handshakes.

In the two seeds that were traced, a keyframe followed the fault at once. Silence and the standby's Ping take 0.37 s, the new connection four round trips, and the keyframe's slow start
three more. With the client's half round trip, that exceeds 2 s from about 200 ms between the viewer and the other site, or earlier if that site must start the match.
These figures are from the simulation alone.

## What remains

- On `20fda1b`, four viewers of the paused site missed 28 to 49 frames each. They had their new connection after 1.7 s or more, instead of about 1.2 s, probably
  because a handshake lost a packet. Only a standby in another site would hide that.
- The first viewer of a match in a distant site can wait over 3 s, and its relay is still often starved for a moment. On `d6720ba` that cost one viewer 37 frames.
- A ticket keeps the site of the origin that was active when it was issued.
