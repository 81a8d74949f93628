# LD15: one node's retention flag deleted all copies

## Finding

A model found in the manual that one archive node with a mistyped `--retention-age` or `--retention-mib` deleted a match from all nodes.

## Cause

Retention applied each node's limit by itself.

## Fix

A match expires only if the limit of a second of its nodes would also delete it. Requiring all three would let one forgotten flag fill every
disk.

## Tests

`TestRetentionNeedsTheLimitsOfTwoNodes` fails without the fix. There is no script.

## Cost

A limit on only one node no longer has any effect.
