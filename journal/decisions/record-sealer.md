# Sealing TLS records with VAES

Status: current. Package: `internal/netio/tlsrecord`.

## Problem

Encryption and the rest of `crypto/tls` took 137 of a mixed viewer's 646 µs per second. Go's AES-GCM uses 128-bit registers, `tls.Conn`
copies each record twice, and its state is spread over several objects that have left the cache between two writes.

## Options

| Option | Result |
|---|---|
| Kernel TLS | The test kernels lack it |
| A library with VAES | Go 1.26 and 1.27 have none, and a short search found no maintained one without cgo |
| Own records on `crypto/cipher`, in a prototype | 3 ± 3% of a mixed viewer's CPU, and 5 ± 5% of a fast one's |
| Own records with VAES, in that prototype | 10 ± 3%, and 19 ± 7%. Chosen |
| Own reads too | The prototype had them. They would need a parser for hostile input, so `crypto/tls` keeps them |

`go test ./internal/netio/tlsrecord -bench .` on a busy AMD EPYC guest: a frame of 10,400 bytes takes 0.84 µs against 4.35 for `crypto/cipher` alone,
and a heartbeat 56 ns against 88. In a later run the frame took 1.16 µs with 512-bit registers, 2.27 with 256-bit ones, and 4.47.
Each connection holds about 1 KiB more: 560 bytes of keys, and a `tls.Config` of its own with 464. [The relay's gain](relay-levers.md) is measured with the other levers.

## One owner of the key

`crypto/tls` writes while it reads: an alert for a bad record, and a KeyUpdate when the peer requests one. It would use sequence numbers that the
sealer has used, and two GCM records with one nonce reveal the authentication key.

- The prototype read and wrote the library's private fields by reflection, and ended the connection at a KeyUpdate. A new Go release could break that silently.
- Discarding the library's records would lose alerts, and ignore a KeyUpdate that RFC 8446 requires an answer to.
- Chosen: the secret comes from `Config.KeyLogWriter`, and the library writes to an interceptor. That follows the library's own key and sequence,
  opens each record, and seals the content as the next record of the real stream. A record that it cannot open ends the output.

The takeover happens only if no record has used the traffic key. Session tickets would, so a configuration with them stays with the library.
The sealer also replaces its key after 2^24 records, which a viewer reaches in about four days. `crypto/tls` never does.

The first version let a session keep the loop's output buffer between runs. No code wrote then, but such a record would have gone to another viewer, so a run now returns the buffer.

## Checks

- Records equal those of `crypto/cipher` at all 16,385 lengths, each at 64 alignments of the output, in both widths, beside guard pages, and under a fuzzer. A relay repeats 769 lengths at its start.
- Go's client and OpenSSL read records across KeyUpdates that they request. Alerts and `close_notify` arrive in order.
- Chromium and Firefox play over the sealer in `e2e`. Once, with a key limit of 20 records, they also passed across 23 and 26 KeyUpdates.

## A wrong guess about CPUs

The prototype and the first version needed AVX-512. The machine that ran the full `main_job` turned out to be a Zen 3, which has VAES only on 256-bit registers,
so both silently used the standard library there. A profile showed it. The generator now emits both widths, and `tuvalo_fanout_vaes_connections_total` shows the use.
Arm and older CPUs use the standard library.
