# HG19: a restored epoch exhausted memory

## Finding

An independent model tester, on the guards and the HTTP API, found that a restored record with epoch 1,800,000,000 made the coordinator and
all archive nodes grow by about 100 MiB/s.

## Cause

Each epoch that no node holds gets a loss marker, and the restore had no bound.

## Fix

A restore refuses a record whose epoch is more than 10,000 above the last that the running nodes hold.

## Tests

`TestRestoreRefusesAnEpochThatNoNodeCanAccountFor` fails without the fix. In `restored_epoch_exhausts_memory.py` the answer is
`bad_request`, and the coordinator stays at 62 MiB. Its control passes.

## Cost

A match with over 10,000 epochs can be restored only while one of its nodes runs.
