# WA21: one request ID got different answers

## Finding

An independent model tester, on histories of clients' requests, found that overlapping publish requests with one `request_id` got a grant
and `encoder_active`, and once two epochs.

## Cause

One request sealed the epoch before it had written anything, and another refused without reading again. A repeated grant was also returned
before its fence, which could still replace it, even for the new encoder's own frames.

## Fix

A request commits a write before it seals or refuses. One that finds the epoch being closed waits for the result. A repeated grant is
fenced too, and is not replaced once its encoder has connected.

## Tests

`TestOverlappingRetryGetsTheSameAnswerIfTheEncoderResumes` and `TestRetryGetsNoGrantThatItsFenceWouldReplace` fail without the fix.
`retried_publish_gets_another_grant.py` went from 14 to 0 of 40 matches. `--crashed` and the control give 0.

## Cost

A takeover and a refusal each take one more write to etcd.
