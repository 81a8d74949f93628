# T17: two tests failed on busy cores although the coordinators were right

**Found by** repeated runs of their packages beside other tests.

**Concurrent grants.** `TestConcurrentEncodersGetOneGrant` counted two grants in 3 of 7 runs. No encoder connects in it, so a grant excludes other encoders only for 2 s.
On two cores under the race detector, its twelve requests took 0.7 to 5.0 s. Only the runs of more than 4 s had a second grant.

The test now requires that no epoch is granted twice, and that each further epoch follows at least 2 s later per epoch. If the requests finish within 2 s, that is the earlier assertion.
It also repeats a request that gets `unavailable`, because all twelve did in one run that briefly lost its quorum. Each such request may have committed one epoch.

**Setup of a keep.** `TestKeepOverridesChangesThatItsRecordLacks` failed once, when a request that prepares its archive nodes exceeded `ResponseTimeout`.
That request is idempotent, and the test now repeats it. Its assertion is unchanged.

**Cost.** None.
