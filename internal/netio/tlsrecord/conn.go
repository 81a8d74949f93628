// Package tlsrecord seals a server's TLS 1.3 records with AES-128-GCM on VAES, which is two to four times
// as fast as crypto/tls and needs no copy. See journal/decisions/record-sealer.md.
//
// crypto/tls performs the handshake and all reads. After StartSealing, a Conn alone has the write key and its
// sequence number. crypto/tls can still write, as it does with alerts and KeyUpdate messages while it reads, and
// would repeat nonces. Its records never reach the network: the Conn opens each, and seals the content as its own.
package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"errors"
	"slices"

	"tuvalo.example/spectator/internal/netio/rawsocket"
)

// maxRecordsPerKey is below the 2^24.5 records that RFC 8446, section 5.5, allows AES-GCM.
const maxRecordsPerKey = 1 << 24

// keyUpdateMessage is a KeyUpdate with update_not_requested (RFC 8446, section 4.6.3).
var keyUpdateMessage = []byte{24, 0, 0, 1, 0}

var (
	errOutputEnded      = errors.New("the TLS connection has sent an alert or failed")
	errUnexpectedRecord = errors.New("crypto/tls wrote a record that is invalid, or a handshake message other than KeyUpdate")
)

// writeState says who writes a connection's records.
type writeState uint8

const (
	// stateStandard leaves them to crypto/tls.
	stateStandard writeState = iota
	// stateEligible does too, but no record has used the traffic key yet.
	stateEligible
	stateSealing
	// stateEnded writes nothing.
	stateEnded
)

// Conn owns the output of a server's TLS connection. It must not be copied. No call of its methods may overlap
// another, or one on the tls.Conn.
type Conn struct {
	// A record needs only the first four fields.
	state    writeState
	iv       [12]byte
	sequence uint64
	key      gcmKey

	wire interceptor
	// keyLog holds the secret of key.
	keyLog keyLog
	// shadowSecret and shadowSequence follow the write state that crypto/tls believes the connection has.
	shadowSecret   trafficSecret
	shadowSequence uint64
}

// Accept performs the handshake, and requires a zero Conn.
func (c *Conn) Accept(wire *rawsocket.Conn, config *tls.Config) (*tls.Conn, error) {
	// A session ticket would use the traffic key within the handshake.
	if CheckSupport() == nil && config.SessionTicketsDisabled && config.KeyLogWriter == nil {
		config = config.Clone()
		config.KeyLogWriter = &c.keyLog
	}
	c.wire = interceptor{Conn: wire, owner: c}
	encrypted := tls.Server(&c.wire, config)
	err := encrypted.Handshake()
	if err == nil && c.keyLog.hasSecret && encrypted.ConnectionState().CipherSuite == tls.TLS_AES_128_GCM_SHA256 {
		c.state = stateEligible
	}
	return encrypted, err
}

// StartSealing takes the write key over from crypto/tls. It returns false, and changes nothing, for another
// cipher suite, without CheckSupport, or if a record has been written since the handshake.
func (c *Conn) StartSealing() bool {
	if c.state != stateEligible {
		return false
	}
	c.state, c.shadowSecret = stateSealing, c.keyLog.secret
	c.installSecret()
	return true
}

// IsSealing reports whether StartSealing has returned true.
func (c *Conn) IsSealing() bool { return c.state >= stateSealing }

func (c *Conn) installSecret() {
	key, iv := c.keyLog.secret.deriveKeys()
	c.key.setKey(&key, vectorSizes[0])
	c.iv, c.sequence = iv, 0
}

// writeRecords returns count unless it fails. The peer cannot open a record that follows a lost one.
func (c *Conn) writeRecords(records []byte, count int) (int, error) {
	if _, err := c.wire.Conn.Write(records); err != nil {
		c.state = stateEnded
		return 0, err
	}
	return count, nil
}

// AppendRecords appends the records of data, which must not overlap output. They must reach the wire before
// the next call on the tls.Conn. It requires IsSealing, and appends nothing after an alert.
func (c *Conn) AppendRecords(output, data []byte) []byte {
	if c.state != stateSealing {
		return output
	}
	for content := range slices.Chunk(data, maxContentSize) {
		if c.sequence >= maxRecordsPerKey {
			output = c.appendKeyUpdate(output)
		}
		output = c.appendRecord(output, typeApplicationData, content)
	}
	return output
}

// appendRecord is the only use of the key, so no nonce repeats.
func (c *Conn) appendRecord(output []byte, kind contentType, content []byte) []byte {
	nonce := computeNonce(c.iv, c.sequence)
	c.sequence++
	return c.key.appendRecord(output, nonce, kind, content)
}

func (c *Conn) appendKeyUpdate(output []byte) []byte {
	output = c.appendRecord(output, typeHandshake, keyUpdateMessage)
	c.keyLog.secret.advance()
	c.installSecret()
	return output
}

// interceptor is the connection beneath crypto/tls.
type interceptor struct {
	*rawsocket.Conn
	owner *Conn
}

// Write takes one whole record, once the handshake has ended.
func (i *interceptor) Write(record []byte) (int, error) {
	switch c := i.owner; c.state {
	case stateSealing:
		return c.resealRecord(record)
	case stateEnded:
		return 0, errOutputEnded
	case stateEligible:
		c.state = stateStandard
	}
	return i.Conn.Write(record)
}

// resealRecord sends the content of a record of crypto/tls. Every alert ends the output (RFC 8446, section 6).
func (c *Conn) resealRecord(record []byte) (int, error) {
	switch kind, content := c.openShadowRecord(record); {
	case kind == typeApplicationData:
		return c.writeRecords(c.AppendRecords(nil, content), len(record))
	case kind == typeAlert:
		c.state = stateEnded
		return c.writeRecords(c.appendRecord(nil, typeAlert, content), len(record))
	case kind == typeHandshake && bytes.Equal(content, keyUpdateMessage):
		c.shadowSecret.advance()
		c.shadowSequence = 0
		return c.writeRecords(c.appendKeyUpdate(nil), len(record))
	}
	c.state = stateEnded
	return 0, errUnexpectedRecord
}

// openShadowRecord returns the type 0 for an invalid record.
func (c *Conn) openShadowRecord(record []byte) (contentType, []byte) {
	if len(record) < headerSize {
		return 0, nil
	}
	key, iv := c.shadowSecret.deriveKeys()
	nonce := computeNonce(iv, c.shadowSequence)
	c.shadowSequence++
	inner, err := newStandardCipher(key).Open(nil, nonce[:], record[headerSize:], record[:headerSize])
	if inner = bytes.TrimRight(inner, "\x00"); err != nil || len(inner) == 0 {
		return 0, nil
	}
	return contentType(inner[len(inner)-1]), inner[:len(inner)-1]
}
