# WA56: ending a match with an alias did nothing

## Finding

An independent model tester, on the operator's procedures, found that `tuvalo end` confirmed the end of a match with an alias, whose encoder
kept saving.

## Cause

The request acted only on matches that accept a new encoder, which one with an alias does not.

## Fix

It now ends every match that may have an encoder.

## Tests

`TestEndRequestStopsTheEncoderOfAMatchWithAnAlias` fails without the fix. `end_of_alias_does_nothing.py` and its control save no further
frame.

## Cost

None.
