# HG362: The encoder of an interrupted match got no replacement origin

**Found by** an independent model tester.

**Cause.** The coordinator added an origin only to a cached, live record. An encoder whose two origins stayed away for the abandon timeout dialed them for ever, and saved 91 of 1,785 frames.

**Fix.** It reads the record of an interrupted match from etcd, and adds an origin if the grant is current.

**Test.** `TestInterruptedMatchGetsAReplacementOrigin`. The tester's script passes.
