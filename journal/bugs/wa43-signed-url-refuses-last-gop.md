# WA43: A signed URL refused frames from before its limit

**Found by** an independent model tester, on the clients and connectors. An interrupted match's files answered 401 once the capture limit
had passed.

**Cause.** Only keyframes had a time, so nothing bounded the last GOP.

**Fix.** Each node also reports when it stored each epoch's last frame.

**Test.** `TestURLTokenReachesTheLastGOPOfAnUnfinishedMatchAfterItsLimit`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** One more field in the index and in a node's answer.
