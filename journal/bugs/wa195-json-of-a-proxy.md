# WA195: A proxy's JSON answer counted as a success

**Found by** an independent model tester, on the operator's tools.

**Symptom.** A gateway in maintenance answered every request with status 200 and a JSON message. `keep`, `delete`, `end`, `schedule` and `remove-node`
reported success, and `backup` wrote an empty backup.

**Cause.** The fix of [WA145](wa145-proxy-answer-as-success.md) accepted any JSON.

**Fix.** The Go client knows which requests a node answers with 204, and a required field of the others whose callers would not notice. It asks the next server after any other success.
Another independent model tester found that the first version missed grants, tickets, and statuses 202 and 203.

**Test.** `TestSendToAnyTakesNoJSONOfAProxyForASuccess` failed before the fix. All six commands of the tester's script now fail with the gateway's message.
