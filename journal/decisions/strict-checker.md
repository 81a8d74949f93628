# A checker without exemptions for faults

Status: current. Package: `internal/testing/bench/checker`.

The released checker passed `distant_failover` with "0 violations" while viewers lost about 6,900 frames. Four rules hid
failures: a fault on the path exempted 5 s of loss, a fault anywhere excused every late receipt, kernel links never counted
a late receipt, and scenarios that refuse viewers failed by design, so that nobody read their exit status.

## The released code under the strict rules

Servers and client of `8af61b8`, one valid run each with the scenario's seed, on 6 cores:

| Scenario | `late` | `fast_frame_loss` | Expectations that hold | Main symptom |
|---|---|---|---|---|
| `distant_failover` | 0 | 9,774 | 3 of 6 | 6,705 frames missed at 120 ms and beyond |
| `phone_networks` | 2 | 364 | 4 of 16 | 515 reconnections of 75 lossy viewers |
| `large_keyframes` | 0 | 15,280 | 3 of 5 | 7,785 frames missed on `narrow` |
| `still_lobby` | 129 | 137,548 | 1 of 4 | Nobody refused; freezes of 24 s |
| `encoder_uplinks` | 0 | 274,685 | 0 of 8 | 1 to 13 fps, even on the steady uplink |

On 12 cores, `starved_cluster` had 1,919,596 bad windows and 6 refused viewers, and `undersized_links` 302,216 and none. Their
limits for `fast_frame_loss` are a quarter above these counts. That of `rehearsal_overload` is calculated, not measured.
The six small fault scenarios of the end-to-end tests passed unchanged.

## Arrival times behind a lost packet

Viewers take a frame's arrival from the kernel's receive timestamp, so that a slow poll does not age it. Behind a lost packet
that is wrong: the timestamp says when the last byte entered the out-of-order queue, a round trip or more before anyone could
read it. The checker and the client both saw frames too early. The arrival is now no earlier than the retransmission's.

| `phone_networks`, one run each | Receive timestamp | Corrected |
|---|---|---|
| `varying_lossy`: stale arrivals, frame efficiency | 1.1%, 0.47 | 2.0%, 0.44 |
| `varying`: stale arrivals, frame efficiency | 1.0%, 0.60 | 1.2%, 0.58 |
| `wifi`: p99 frame age, frames missed | 399 ms, 0 | 476 ms, 197 |

Earlier figures for lossy links are optimistic by about this much.

## Standby connections

The kernel's socket count was both `viewer_count_peak` and the rank for `relay:busiest`. With standbys it can be equal on a
relay with 8,000 viewers and one with none.

| Option | Outcome |
|---|---|
| Tell them apart by `TCP_INFO` | Rejected on paper. The dump locks every socket of the node under test, and needs a threshold that depends on the product's keepalives |
| The viewers' own records | Chosen for the report. A stalled viewer does not notice a close, so the kernel's count caps it |
| The status endpoint | Chosen for `relay:busiest`, which is needed during the run. `faults.N.viewer_count` shows from the viewers' records what the fault hit |

A capacity trial has one relay, and so had no standbys. Its tickets now list that relay twice. The first attempt changed
only the URL; the client compares node IDs, and `connection_count_peak` showed that no standby opened.
