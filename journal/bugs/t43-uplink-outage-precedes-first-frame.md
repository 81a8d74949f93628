# T43: The outage of `network_uplinks` could precede its viewers' first frame

**Found by** a model that ran three copies of the scenario on four cores, beside a compiler. Two of 19 runs failed, because the viewers of the match with the outage missed no frame.

**Cause.** That match has keyframes at 0.9 s and 2.9 s, and its outage began at 3 s. A viewer that was admitted too late for the first keyframe got its first frame
only after the outage, and no loss counts before a first frame. The viewers join at 1 s, so the test depended on joins that take under about a second.

**Fix.** The dip, the outage, the origin's pause and the end all come one GOP later. Their distances from each other and from the keyframes are unchanged, and so are the links and expectations.

**Test.** With joins at 2.2 s, the old scenario failed in 3 of 3 runs, and the new one in none of 3. With its own joins, the new one passed 9 of 9 runs.

**Cost.** The scenario takes 2 s longer.
