# WA87: `tuvalo end` succeeded with its End on one disk

**Found by** an independent model tester, on the operator's tools. With two archive nodes down, the command succeeded after 3 s. After the loss of the third disk the
replay ended with `data_loss`, and after the loss of etcd the match could be published again.

**Cause.** The request stored its End on the one node and failed. The sweep for Ends that no coordinator has heard found that End and recorded it, so the
retry succeeded. The import did the same for a match that had been interrupted, and sent no webhook for it.

**Fix.** Both leave a match that is being ended by a request to that request's own retries, which need a quorum.

**Tests.** `TestForcedEndOnOneArchiveNodeIsNotRecorded` and `TestImportLeavesAForcedEndToItsRequest` fail without the fix. In the tester's script, `tuvalo end` now answers `unavailable`.

**Cost.** Such a match stays live, and cannot be published, until a second archive node returns or is replaced.
