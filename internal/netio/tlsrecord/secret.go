package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// trafficSecret is a server_application_traffic_secret_N of TLS_AES_128_GCM_SHA256.
type trafficSecret [sha256.Size]byte

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (s *trafficSecret) expandLabel(label string, size int) []byte {
	label = "tls13 " + label
	info := string([]byte{0, byte(size), byte(len(label))}) + label + "\x00"
	output, err := hkdf.Expand(sha256.New, s[:], info, size)
	if err != nil {
		panic(err) // only for a size beyond 255 hashes
	}
	return output
}

// deriveKeys follows RFC 8446, section 7.3.
func (s *trafficSecret) deriveKeys() (key [16]byte, iv [12]byte) {
	return [16]byte(s.expandLabel("key", len(key))), [12]byte(s.expandLabel("iv", len(iv)))
}

// advance follows RFC 8446, section 7.2.
func (s *trafficSecret) advance() { *s = trafficSecret(s.expandLabel("traffic upd", len(s))) }

// computeNonce follows RFC 8446, section 5.3.
func computeNonce(iv [12]byte, sequence uint64) [12]byte {
	binary.BigEndian.PutUint64(iv[4:], binary.BigEndian.Uint64(iv[4:])^sequence)
	return iv
}

func newStandardCipher(key [16]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // the size is valid
	aead, _ := cipher.NewGCM(block)   // fails only in FIPS mode, which CheckSupport excludes
	return aead
}

// keyLog is a tls.Config.KeyLogWriter that keeps the server's first traffic secret, if that has the size of SHA-256.
type keyLog struct {
	secret    trafficSecret
	hasSecret bool
}

// Write takes one line in the format of RFC 9850: a label, the client's random value and a secret.
func (l *keyLog) Write(line []byte) (int, error) {
	if values, ok := bytes.CutPrefix(line, []byte("SERVER_TRAFFIC_SECRET_0 ")); ok {
		_, secret, _ := bytes.Cut(bytes.TrimSpace(values), []byte(" "))
		if len(secret) == hex.EncodedLen(len(l.secret)) {
			_, err := hex.Decode(l.secret[:], secret)
			l.hasSecret = err == nil
		}
	}
	return len(line), nil
}
