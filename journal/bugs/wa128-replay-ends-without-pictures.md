# WA128: A replay in the browser skipped undecodable GOPs and reported its end

**Found by** an independent model tester, on the clients. Firefox accepts the configuration of 10-bit VP9, and then fails to decode it. It showed 60 of 300 pictures, and the state became `ended`.

**Cause.** The player failed only at the fifth error in a row, and the recording had four such GOPs.

**Fix.** A replay ends with `decode_failed` if, since the last seek, a decoder has failed before the first picture of its configuration.
A single error after a picture is still [survived](../../docs/browser.md), because browsers reclaim the decoder of a hidden page in that way.

**Test.** Two cases of "a replay whose decoder fails" failed before the fix.

**Rerun.** The tester's script passes in Firefox, on real processes.

**Cost.** A replay also ends with that error if a hardware decoder failed at its start and the software decoder took over, since that skips frames too.
