# Deploying in containers, behind load balancers and proxies

Status: current. Package: `deploy`, `internal/node`, `internal/netio/proxy`.

Operators had systemd units and an unbuilt Dockerfile. Every port outside loopback needed TLS 1.3, which many health checks lack, and the
clients ignored `HTTPS_PROXY`. No container engine was available for tests.

## Health checks

| Option | Result |
|---|---|
| Accept TLS 1.2 or plain HTTP on the public port | It weakens the port that carries tokens, and the check would wait in the admission queue, so a full relay would look dead. |
| Plain HTTP on the admin port, for two paths | One mistake in telling the protocols apart would expose profiles and metrics. |
| **A port of its own, off by default** | Chosen. It has two handlers and sends no reason. |

A handler that only returns 200 shows that the Go runtime runs. The port therefore also fails when the heartbeat has not sampled the role's load for 6 s, which
is the hang that the coordinators would notice. It does not detect a fan-out loop that spins while the load can still be read.

## Proxies

`net/http` does not hand out the socket of its tunnels, and a WebSocket needs it for its write queue. So the WebSocket dialer sends `CONNECT` itself, and takes the
choice of proxy from `http.ProxyFromEnvironment`.

The wrong guess was that nodes ignored the variable, because all of our own transports did. etcd's Raft transport reads it, and offers no option. So coordinators with
a proxy for their webhooks sent their Raft messages to it. A node now adds its peers to `NO_PROXY` before its first request.
Without that, the chart's test gets no quorum, and the Compose test's ingest node cannot publish.
Removing the variable instead would have cut off webhooks and the object store.

## The chart

| Question | Choice | Rejected |
|---|---|---|
| Kind of workload | A StatefulSet for each role, from one template | With a Deployment, each crashed relay would stay `down` under an ID that never returns. |
| The filter's capabilities | Root with three capabilities | Engines give none to other users. File capabilities fail under `no-new-privileges`, and would make the binary unusable for roles that drop them. |
| Host settings | `tuvalo configure-host` in a privileged init container | Pods on the host's network may not have `sysctls`. A second image with `sysctl` would need a copy of the settings. |
| Receive batches | Left to the machine | They need a larger receive ring, which depends on the driver. |
| Scaling signal | The highest of a relay's utilizations, averaged over the relays | CPU use, which batching keeps near 100% from far below capacity. |

## Testing without an engine

The tests run each rendered container under `unshare`, `chroot` and `setpriv`. Unlike a comparison of flags, that also checks file modes, read-only roots and capabilities.
The two clusters take 10 s and 22 s. A real API server and controller manager checked the chart once; at 62 MB and 40 s they are not part of CI.

## The minimum kernel

`tcpi_rcv_ooopack` and `tcpi_snd_wnd` appear between 5.3 and 5.4 in the [DepSurf](https://github.com/DepSurf/struct) comparison of `struct tcp_info`. The kernel's `ip-sysctl` page dates
`tcp_tso_rtt_log` to 5.18, and the feature tests of `cilium/ebpf` date TCX to 6.6. Only a kernel newer than all of these has run the code.
