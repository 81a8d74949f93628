# WA22: a failed end request stopped the encoder

## Finding

Two independent model testers, on the HTTP API and request histories, ended a match while two archive nodes and an origin were down. The
encoder stopped, but the match stayed publishable.

## Cause

The seal on the remaining node fenced the encoder before the request had committed anything.

## Fix

The request first commits `end_requested`. That excludes new encoders, and any coordinator completes it. It is not `ending`, which a
coordinator of `3c65ee8` would answer with an End in the encoder's own epoch.

## Tests

`TestFailedEndRequestIsCompletedOnceTheArchiveReturns` fails without the fix. `refused_end_stops_encoder_without_ending.py`,
`failed_end_stops_encoder_without_ending.py` and their controls pass.

## Cost

An end request takes one more write to etcd.
