# BP26: concurrent requests exceeded the limit of scheduled matches

## Finding

An independent model tester, on the guards and the HTTP API, found that concurrent requests scheduled 10,031 matches.

## Cause

The count came from the cache, outside the write's transaction.

## Fix

Each new schedule also writes one shared key. The transaction requires that its version has not advanced by more than the room that the
cache shows, so requests conflict only at the limit.

## Tests

`TestConcurrentSchedulesDoNotExceedTheLimit` schedules 100 matches instead of 10 without that condition. `documented_limits_not_exact.py` no
longer lists this limit.

## Cost

etcd has one more key. Coordinators of `3c65ee8` ignore it.
