# Cluster health and what viewers get

Status: current. Package: `internal/coordinator/health`.

## Problem

In a trial, `/cluster` stayed "Healthy, 9 of 9" through 15 of 15 SIGKILLs, with every relay refusing viewers, and with an
encoder silent for 60 s. The page judged nodes, not the service: a restart took less than the liveness timeout, a full relay
is ready, and an encoder is not a node. It also subtracted egress counters between its own polls. The status zeroes the
counter of a node that is down, so a returning relay's whole total counted as recent traffic, twelve times the real rate.

## Decisions

- The coordinator assesses watching and saving in one pure function, and the page and `tuvalo status` print its sentences.
- A restart is a change of the heartbeat's random instance number, however short the outage. A coordinator detects its own
  restart when a node presents the registry generation of another process. Restarts are not in etcd, so that the status
  needs no quorum; the price is that a coordinator forgets the others' when it restarts.
- The registry computes egress from the counter and uptime of one process. Until there are two samples the rate is absent.
- Relays measure quality as they write frames. Reports from players would include the last hop, decoding and failovers, but
  need a protocol message and trust in clients. They were not built.
- Per frame, a session compares two times and increments its own counter. Every 2 s it adds a sample to its stream's window
  and to the histograms. A heartbeat carries twelve sums per match, which merge across relays by addition. Histograms per
  match would multiply that, so distributions exist only per node, in Prometheus.

## Measurements

Three runs each on shared cores of an AMD EPYC. No whole-relay comparison was made; TCP and TLS take about 15 µs per viewer-frame.

| | Result | Benchmark |
|---|---|---|
| Meter per viewer-frame, samples included, uncontended | 4.8 to 7.3 ns, no allocation | `BenchmarkViewingPerFrame` |
| Heartbeat of a relay with 100 matches | 17.7 kB, of which the sums are 106 bytes per match | `BenchmarkComputeQuality` |
| Merging 120 such relays into 2,000 matches, on demand and at most once per node table | 1.9 to 2.1 ms | `BenchmarkComputeQuality` |

## Wrong guesses

- Lost frames first counted as an outage. A loss is permanent, so it would have masked every later outage.
- The delivery level `full` was first labelled "Every frame". With a silent encoder the page showed 100% of it beside 35% of
  the time frozen: the level describes the viewer's link, not the source.

## Three wrong answers

**A paused coordinator reported a total outage.** It marked every node as down while it heard none, and after a pause of its own that held
until the first heartbeat. A coordinator cannot tell its own isolation from the death of all other nodes, so it now shows them as stale and
its verdicts as unknown. Counting only its own running time as silence was considered. It would have fixed the pause, and left the same wrong
answer for a partition. `TestCoordinatorReportsNoOutageAfterItsOwnPause` fails 4 ms after the pause with the old rule.

**Frozen viewers were at "Full level 100%", and the cluster was healthy.** A level only says what the link made the relay drop. Frozen time at
the full level now counts as `no_video_ratio` instead, and health is an outage when that is most of the viewing time. `frozen_ratio` could not
serve: a viewer that gets only keyframes is always frozen, and that is its own link's doing. The window is 10 s, so this verdict comes after about 6 s.

**Viewers were counted twice in a failover,** because a failed relay's last report stays valid for 3.5 s while the survivors already report
its viewers. Dropping a late report sooner would only shorten the error. The count is now taken at the latest time up to which every relay has
reported, which is never after the failure. It is up to a second older in normal operation, and stands still until the failed relay expires.
