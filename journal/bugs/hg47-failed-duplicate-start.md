# A second start that failed stopped the running archive node

An independent model tester found it, on origins and node identity. A second process with the `--id` and `--data-dir` of a running archive node exited on the directory's lock. The running node then served nothing until it was restarted.

**Cause.** Heartbeats begin before a role has started, and since [the fix for duplicate IDs](ld18-duplicate-archive-id.md) any process took the ID for good with its second heartbeat. The same applied to every other error in the start of an archive node or origin.

**Fix.** A heartbeat says whether its role is still starting. Such a process never becomes the owner of an ID, and it is not registered while the ID is live at another address. This also covers relays.
Sending no heartbeats during the start was rejected, because new matches must [wait for archive nodes that are opening their stores](wa16-unused-first-grant.md).

**Test.** `TestProcessThatFailsToStartDoesNotReplaceTheRunningNode`.

**Rerun.** The script and its control pass after the fix.

**Cost.** Heartbeats have the optional field `is_starting`. A failing process that advertises the running node's own address, as a second coordinator does, can still make that node appear down until its next heartbeat.
