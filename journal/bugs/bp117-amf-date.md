# BP117: A Date in `connect` timed out silently

**Found by** an independent model tester. The node ignored the command.

**Cause.** The AMF0 library decodes 8 types, and its error was discarded.

**Fix.** Values of the other types become null first, since the node reads none of them. A `connect` that is still unreadable is refused.

**Test.** `TestConnectMayHaveAnyAMF0Type` failed before the fix. `FuzzReplaceRareValues` checks that decodable commands stay unchanged.

**Cost.** None.
