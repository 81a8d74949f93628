# WA88: `drain` reported a coordinator as drained while it still ran

**Found by** an independent model tester, which saw it once, over 1 s before the end of the process. A model reproduced it with a slow client.

**Cause.** A coordinator sent its last heartbeat when its shutdown began. It then waited up to 2 s for public requests, and stopped etcd afterwards.

**Fix.** It reports that it is draining, and sends the last heartbeat after etcd and its listeners have stopped, as the other roles do.

**Test.** `TestCoordinatorAnnouncesItsExitOnlyAfterEtcdHasStopped` fails without the fix. With real processes and an open client connection,
the process outlived the command by 0.8 to 1.8 s in 6 of 6 drains, and after the fix in none.

**Cost.** A peer that is unreachable delays the exit by up to 0.3 s more, or 2 s after `tuvalo drain`.
