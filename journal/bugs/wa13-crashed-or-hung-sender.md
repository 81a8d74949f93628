# WA13: a crashed sender ended its match, and a hung one blocked its replacement

**Found.** It was a known issue of `3c65ee8`.

**Cause.** The end of a pipe ended the match, and heartbeats counted as publishing.

**Fix.** [Commit `55f3bb5` fixed it](../decisions/stalled-encoders.md), except [on lossy uplinks](wa49-hung-encoder-on-lossy-uplink.md).

**Test.** `TestCrashedSenderLeavesTheMatchOpen` and `TestHungSenderIsReplacedAndAHealthyOneIsNot` pass.

**Rerun.** It has no script of its own.

**Cost.** A pipe needs `--end-at-eof` to end its match.
