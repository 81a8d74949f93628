# BP25: Six valid H.264 containers were refused

**Found by** an independent model tester, on the connectors. They had two-byte NAL lengths, stripped headers, an unknown
element or no `ftyp` box.

**Cause.** The readers supported only the common forms.

**Fix.** They read these forms too; see [the containers](../decisions/input-containers.md).

**Test.** `TestMatroskaContentEncodings` covers stripped headers.

**Rerun.** The tester's script publishes all six.

**Cost.** None.
