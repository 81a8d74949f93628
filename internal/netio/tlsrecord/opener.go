package tlsrecord

import (
	"bytes"
	"crypto/cipher"
	"crypto/fips140"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	messageNewSessionTicket = 4
	alertCloseNotify        = 0
)

var errInvalidRecord = errors.New("a TLS record has an invalid size, header or authentication tag")

// Opener authenticates and decrypts a server's records at a client, without the two copies that crypto/tls makes.
// The load generator uses it. Its zero value is not started, and it must not be copied.
type Opener struct {
	isStarted bool
	iv        [12]byte
	sequence  uint64
	// standard replaces key on a CPU without the 512-bit assembly.
	standard cipher.AEAD
	key      gcmKey
	keyLog   keyLog
}

// GetKeyLogWriter returns the KeyLogWriter that the client's tls.Config must have.
func (o *Opener) GetKeyLogWriter() io.Writer { return &o.keyLog }

// Start takes the read key over from connection, which has read recordCount whole records since its handshake and
// must read no more. It does nothing for another cipher suite than TLS_AES_128_GCM_SHA256, or in FIPS 140 mode.
func (o *Opener) Start(connection *tls.Conn, recordCount uint64) {
	if o.keyLog.hasSecret && !fips140.Enabled() && connection.ConnectionState().CipherSuite == tls.TLS_AES_128_GCM_SHA256 {
		o.installSecret(CheckSupport() == nil && vectorSizes[0] == wideVectorSize)
		o.isStarted, o.sequence = true, recordCount
	}
}

// IsStarted reports whether Start has taken the key over.
func (o *Opener) IsStarted() bool { return o.isStarted }

func (o *Opener) installSecret(usesAssembly bool) {
	key, iv := o.keyLog.secret.deriveKeys()
	if o.iv, o.sequence = iv, 0; usesAssembly {
		o.key.setKey(&key, wideVectorSize)
	} else {
		o.standard = newStandardCipher(key)
	}
}

// AppendContent appends the application data of record, which must not overlap the spare capacity of output.
// After an error, which is io.EOF for close_notify, it returns output unchanged.
func (o *Opener) AppendContent(output, record []byte) ([]byte, error) {
	innerSize := len(record) - headerSize - tagSize
	if innerSize < 1 || innerSize > maxContentSize+1 || [headerSize]byte(record) != encodeHeader(innerSize) {
		return output, errInvalidRecord
	}
	output = slices.Grow(output, innerSize+tagSize)
	inner := output[len(output):][:innerSize]
	if !o.decryptRecord(inner, record) {
		return output, errInvalidRecord
	}
	if inner = bytes.TrimRight(inner, "\x00"); len(inner) == 0 {
		return output, errInvalidRecord
	}
	switch kind, content := contentType(inner[len(inner)-1]), inner[:len(inner)-1]; {
	case kind == typeApplicationData:
		return output[:len(output)+len(content)], nil
	case kind == typeAlert && len(content) == 2 && content[1] == alertCloseNotify:
		return output, io.EOF
	case kind == typeHandshake && bytes.Equal(content, keyUpdateMessage):
		o.keyLog.secret.advance()
		o.installSecret(o.standard == nil)
	case kind != typeHandshake || len(content) == 0 || content[0] != messageNewSessionTicket:
		return output, fmt.Errorf("unexpected TLS record of type %d that begins with %.8x", kind, content)
	}
	return output, nil
}

// decryptRecord fills inner, which has a spare capacity of tagSize, and reports whether record is authentic.
func (o *Opener) decryptRecord(inner, record []byte) bool {
	header, body, nonce := record[:headerSize], record[headerSize:], computeNonce(o.iv, o.sequence)
	if o.sequence++; o.standard != nil {
		_, err := o.standard.Open(inner[:0], bytes.Clone(nonce[:]), body, header) // nonce itself would escape for the assembly too
		return err == nil
	}
	var blocks [3][16]byte
	fillBlocks(&blocks, nonce, [headerSize]byte(header), len(inner))
	groupCount := (len(inner) - 1) / maxGroupSize
	tailSize := copy(inner[groupCount*maxGroupSize:], body[groupCount*maxGroupSize:])
	openRecord512(&o.key, &blocks, &inner[0], &body[0], groupCount, tailSize)
	return subtle.ConstantTimeCompare(inner[len(inner):len(inner)+tagSize], body[len(inner):]) == 1
}
