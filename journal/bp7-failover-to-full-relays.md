# BP7 (open): a failover to nearly full relays costs frames

**Found by** the scenarios `crowded_failover` and `loaded_failover`, which lose frames in up to half of their runs.

**Cause.** The surviving relays have almost no CPU left for the handshakes of the viewers that resume, and their estimate refuses some that they could serve.

**Attempt.** Admitting every resuming viewer and pausing handshakes later [lost more frames](admission-order.md#against-the-release-and-a-looser-limit), and was not kept.

**Test.** `TestKnownBugBP7NearlyFullRelayRefusesResumingViewersThatItCouldServe` is expected to fail.

## `wide_tree`

That scenario runs 128 nodes, 2,000 encoders and 7,500 viewers on one machine. These runs had 32 virtual cores:

| Code | Other load | CPU in use | Result |
|---|---|---|---|
| `3c65ee8` | None known | Not measured | Invalid, with 6.1 million `fast_frame_loss` |
| `575b29b` | None known | Not measured | Valid, with 333,865 `fast_frame_loss`. Saving fell behind from 27 s, before the first fault |
| `575b29b` | Compilers | 89 to 99% | Invalid, with 1.3 million |
| `9f3e856` | None | 84 to 87% | Passed |
| `9f3e856`, with 400 unwatched matches instead of 1,900 | None | 66 to 75% | Passed |

No change between `575b29b` and `9f3e856` aimed at it. Without relays and viewers, the same 2,000 encoders caught up within 11 s after all archive nodes had paused for 1.5 s, so a backlog
does not sustain itself while there is CPU. The failures are therefore attributed to a full machine, whose speed varies. That is an inference, and no test in CI shows this case.
