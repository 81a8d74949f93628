# LD2: abandoned attempts ran after their call had returned

## Finding

An independent model tester, on histories of clients' requests, found that the Go client's attempts at a partitioned coordinator were
delivered after the partition. Refused deletions ran, and an old `keep=false` or schedule undid a newer one. The tests confirmed the lead
that `EndMatch` did the same, and showed it for a refused publish request, which the browser client also hedges.

## Cause

The client and relays send a request to several coordinators, and nothing ordered the copies.

## Fix

All attempts carry one revision of the record in `if_revision`. A success changes the revision, and so does `encoder_active`, for
[that request only](hg40-refusals-starved-changes.md). Only a caller that is still waiting takes a new revision. The revision comes from a first request that cannot match, so a
coordinator of `3c65ee8` simply executes that one. A deadline would have needed clocks, and a reset of the connection only narrows the
window.

## Tests

`TestLateCopyOfARequestChangesNothing`, `TestLateCopyOfARefusedRequestChangesNothing` and
`TestLateCopyOfARefusedPublishRequestReplacesNoEncoder` fail without the fix. `TestAttemptsOfAChangeShareOneRevision` and `api.test.js`
cover the clients' retries. `hedged_request_runs_after_call_returned.py` and its control pass.

## Cost

These calls take one more round trip. The API has a new parameter and the code `stale_revision`. A request without the parameter, such as
one from an earlier Go client, still takes effect whenever it arrives.

## Requests without a revision

A coordinator now refuses a change whose connection the client has closed, which is how a request that timed out looks after a pause.
`TestRequestOfADisconnectedClientChangesNothing` fails without that. Changes of matches already lost a race against the cancellation by `net/http`:
0 of 400 ran on real processes before this fix. Drains and removals ignored that cancellation. A client that half-closes its connection now gets `unavailable`.

## A mandatory revision

A request that a proxy delivers late on an open connection has the same bytes and the same arrival as one that the client has just sent. The first
must not take effect, and the second must. No rule separates them, so the default now refuses both where the effect cannot be undone: the deletion of a
match, the cancellation of a `keep`, after which retention deletes it, and the removal of a node. The refusal is the existing `stale_revision`, which
names the revision to use, so the API gains no code.

An option `--require-revision` was the first plan. It would have left the default unsafe. A check in the coordinator alone was not enough either: a
relay supplied the revision of any request that it forwarded, also of one that was delayed on its way to that relay.

`TestDestructiveRequestWithoutARevisionIsRefused` and `TestForwardedChangesHaveARevision` fail without the fix. Scripts that send these three requests
need a second one. A late unconditional `schedule`, `end`, `publish`, `drain` or `decommission` still takes effect, and destroys no saved frame.
