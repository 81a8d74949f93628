# BP52: A fast pipe with a slow start got a false age

**Found by** an independent model tester, on the fix of BP49, which caused it. A recording whose first 0.6 s arrived in real time was
reported as 490 ms old throughout.

**Cause.** Three short windows classified it as live, and only a full queue undid that.

**Fix.** That classification is provisional until three full windows confirm it. It ends once a frame arrives 500 ms ahead of its schedule.

**Test.** `TestRecordingThatStartsInRealTimeGetsNoLastingAge` failed before the fix.

**Rerun.** The tester's script passes on real processes.

**Cost.** None is known.
