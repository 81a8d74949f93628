# HG159: A client that obeyed the announced bandwidth stalled

**Found by** an independent model tester. It stopped after 2.5 MB.

**Cause.** The node announced that limit, but acknowledged only clients that set a window.

**Fix.** The limit is 1 GiB, and every client is acknowledged within half of it.

**Test.** `TestClientWithoutAWindowIsAcknowledgedWithinItsBandwidth` failed before the fix. On real processes all 300 pictures are recorded.

**Cost.** One acknowledgement in 512 MiB can reach a closed socket.

**Rejected.** Acknowledging every 2.5 MB would reset a sender that has closed its socket with a backlog, and discard that backlog.
