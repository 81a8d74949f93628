# Matches with many gaps stopped the repair of others

An independent model tester found it, on the guards against clients. With 370 matches of 7,000 gaps each, an emptied node had not copied an unrelated match after 60 s.

**Cause.** One request asked for 1,000 summaries, each with a range for every gap. It exceeded its limits, and the node then counted as down for all matches.

**Fix.** A batch omits summaries above 8 KiB, and the caller asks for each of those alone. Inventory pages end at 2 MiB, a node stops
working on a cancelled batch, and repair fetches many ranges with one request.

**Test.** `TestMatchWithManyGapsDoesNotStopRepair`.

**Rerun.** The script showed the bug before the fix. It and its control pass after it. The match was copied after 8 s on a busy machine, and after 1 s in the control.

**Cost.** Such matches still lengthen sweeps and audits. The gaps of one match have no bound: by calculation, about two million
exceed the size limit of a response, which would stop the repair of that match and the inventory of its nodes.
