# BP106: Every match that `tuvalo end` finished stayed pending

**Found by** an independent model tester. With 2,000 such matches, an idle cluster sent 10 MB/s, and each node used 0.3 cores.

**Cause.** A copy needed an End record to be complete. Only an origin writes one, and a request ends a match with an epoch that has no encoder.

**Fix.** A copy needs the End only if the record's last epoch has a frame. The inventory's version is raised, so that existing matches leave the queue.

**Test.** `TestCopyNeedsAnEndOnlyIfAnEncoderHasEndedTheMatch` failed without the fix. In the tester's script, the idle traffic is 25 kB/s with 2,000 matches, and 23 kB/s with none.

**Cost.** An archive node builds its inventory again at its first start, and so reads each summary once.
