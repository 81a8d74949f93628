# Matches with many gaps stopped the repair of others

An independent model tester found it, on the guards against clients. With 370 matches of 7,000 gaps each, an emptied node had not copied an unrelated match after 60 s.

**Cause.** One request asked for 1,000 summaries, each with a range for every gap. It exceeded its limits, and the node then counted as down for all matches.

**Fix.** A batch omits summaries above 8 KiB, and the caller asks for each of those alone. Inventory pages end at 2 MiB, a node stops
working on a cancelled batch, and repair fetches many ranges with one request.

**Test.** `TestMatchWithManyGapsDoesNotStopRepair`.

**Rerun.** The script showed the bug before the fix. It and its control pass after it. The match was copied after 8 s on a busy machine, and after 1 s in the control.

**Cost.** Such matches still lengthen sweeps and audits.

## A limit for one match

About two million gaps exceeded the size limit of a response, which stopped the repair of that match and the inventory of its nodes.

**Fix.** A node stores no frame from an origin that would begin a run of frames beyond the 50,000th of its match. The publisher gets `bad_request`.

**Test.** `TestPublisherIsRefusedAtTheLimitOfGaps`. It failed without the fix, and replaces the expected failure, which bypassed the origin.

**Cost.** Such a match can only be ended. That takes a gap in every GOP of 2 s for 28 hours. An origin of `3c65ee8` reports a `save_error` instead.
