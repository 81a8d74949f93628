# HG153: `keep` livelocked with the mover

**Found by** an independent model tester.

**Symptom.** At a coordinator 100 ms from the store, `tuvalo keep` failed after 15 s.

**Cause.** It recalled the record, and wrote the old version to the bucket before its change. The mover released the record meanwhile, every time.

**Fix.** A record that has just been recalled equals that of the bucket, so that first write is omitted.

**Rejected.** Leaving recalled records in etcd for some seconds only moves the latency at which it fails.

**Test.** `TestKeepCompletesAlthoughTheMoverReleasesTheRecord`.
