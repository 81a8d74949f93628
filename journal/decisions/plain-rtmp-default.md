# Plain RTMP with credentials

An independent model reviewer listed an unsafe default: with credentials, an ingest node took a publish token over plain RTMP from anywhere, unless it had `--require-tls`.

| Option | Verdict |
|---|---|
| Require TLS from everybody | OBS trusts no private authority, so `tuvalo up --credentials` would have no way to publish from OBS on the same machine |
| A second flag that allows plain RTMP | Two flags could contradict each other, and the Compose file's documented `TUVALO_REQUIRE_TLS=false` would stop working |
| Three states of the one flag | Chosen. Unset, it refuses plain RTMP unless the peer has a loopback address or the node's own. `true` and `false` keep their meanings |

The Compose file, the Helm chart and the systemd unit already set the flag, so they behave as before. A deployment that leaves it unset, and has encoders without RTMPS on other hosts, must set it to `false`.
A proxy on the node's host makes every encoder look local, so such a deployment still needs `true`. `TestPlainRTMPFromAnotherHostNeedsTheOperatorsConsent` has the cases.
