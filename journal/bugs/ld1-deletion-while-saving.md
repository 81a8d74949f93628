# LD1: a match was deleted while it was being saved

## Finding

Three independent model testers, on the operator's procedures, request histories and the archive, cut the origins from the coordinators
only. Retention or `tuvalo delete` then removed a match whose frames were still being confirmed.

## Cause

With no origin heard, the match counted as having no encoder. It was abandoned, and the check before a deletion passed. Nothing asked the
archive nodes.

## Fix

A new frame on an archive node restarts the abandon timeout. These are all the paths to a tombstone:

| Path | Evidence |
|---|---|
| Deletion of a finished match | Its End, which is final |
| Deletion of a live or interrupted match | Every origin denies an encoder. Or one does, or all were removed, and two archive nodes show no new frame for 3 s |
| Retention | The same, and two nodes have just confirmed the record, with its `keep` |
| Cancellation of a schedule, and a restore | They write no tombstone of their own |
| Import, repair, decommissioning, and forgetting a deleted record | They only copy a deletion from above |

An end request with a publish token had the same mistake, and now asks the archive nodes if no origin answers.

## Tests

`TestDeletionWithAnUnreachableOriginNeedsEvidenceFromTheArchive`, `TestDeletionNeedsAnAnswerFromAnOrigin`,
`TestMatchThatIsBeingSavedIsNotAbandoned` and `TestPublishTokenEndsNoMatchOfWhichNoNodeAnswers` fail without the fix. Both
`retention_deletes_publishing_match.py` scripts, their `--delete` and `--size` variants that still failed,
`deletion_accepted_while_encoder_saves.py` and the controls pass.

## Cost

An unfinished match cannot be deleted while none of its origins answers, unless it is ended first or they are removed. With one silent
origin, its deletion takes 3 s longer. Each coordinator asks the archive nodes once a second about live matches without a reported encoder.
