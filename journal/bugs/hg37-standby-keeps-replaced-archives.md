# HG37: a failover without coordinators used replaced archive nodes

**Found.** By an independent model tester, on the core. After two replacements, the standby origin saved 0 of about 450 frames.

**Cause.** Each connection started from the grant's replica set, and only a coordinator could name a later one.

**Fix.** An archive node that stores a later set returns it when an origin starts an epoch, and the origin adopts it. The origin
also [keeps it across connections](bp11-reconnection-after-adoption.md).

**Test.** `TestNodesTellAnOriginTheirLaterReplicaSet` (now `TestNodesTellAnOriginTheirLaterLedger`) failed before the fix.

**Rerun.** `standby_keeps_replaced_archives.py` saved 450 frames in 15 s, also with `--reconnect` and in the control.

**Cost.** Receipts have a new optional field.
