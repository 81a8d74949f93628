# HG59: A match with two full origins got no third

**Found by** a model that followed a tester's lead, with a real coordinator and stand-ins for the origins.

**Symptom.** An origin died while all others were full, and the match got a full replacement. When another origin had room later, the match did not get it,
although both of its origins could refuse the encoder.

**Cause.** [A replacement](hg38-replacement-origin.md) was added only while fewer than two origins were live, whatever their load.

**Fix.** A full origin that does not have the encoder counts only while no other origin has room.

**Test.** `TestMatchWhoseOriginsAreFullGetsOneWithRoom` fails without the fix.

**Cost.** A match whose encoder cannot dial one origin can get a further standby while its own is full. The limit of 16 origins still applies.
