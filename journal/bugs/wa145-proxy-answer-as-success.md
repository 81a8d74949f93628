# WA145: A proxy's redirect or page counted as the success of a change

**Found by** an independent model tester, on the clients. Behind nginx's usual redirect from http to https, `tuvalo delete` printed "Deleted" and deleted nothing.
A maintenance page with status 200 made `keep`, `end`, `schedule` and `delete` succeed, and kept the client from asking another server.

**Cause.** net/http follows statuses 301, 302 and 303 with GET, which a node answers with 200. The Go client accepted any 2xx without reading it.

**Fix.** A redirect that changes the method is an error that names the new URL. A change succeeds only with status 204 or JSON, and no request to the API does with HTML
or with status 304. The client asks the next server after each. The browser parses every answer as the value that it expects, so it did not have this bug.

**Test.** `TestSendToAnyTakesNoAnswerOfAProxyForASuccess` failed before the fix. The mock servers of several tests now answer a change as a node does.

**Rerun.** Both variants of the tester's script and their controls pass on real processes.

**Cost.** A proxy must keep the `Content-Type` of the API's answers.
