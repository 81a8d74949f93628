# WA37: a binary request ID was not idempotent

## Finding

An independent model tester, on the guards and the HTTP API, found that a retry with a `request_id` of random bytes got `encoder_active`,
and later a second epoch.

## Cause

The record's JSON replaced invalid UTF-8.

## Fix

Such an ID is stored as its digest. Others are stored as before, so coordinators of `3c65ee8` still recognize them.

## Tests

`TestBinaryRequestIDGetsTheSameGrant` fails without the fix. `binary_request_id_not_idempotent.py` and its control pass.

## Cost

None.
