package auth

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
)

// keyIDSize is the number of digest bytes in a key ID. IDs are for operators and
// placement; no authorization depends on them.
const keyIDSize = 6

type tokenKey struct {
	id        string
	publicKey *ecdsa.PublicKey
}

func parseTokenKeys(contents [][]byte) ([]tokenKey, error) {
	publicKeys, err := parsePEM[*ecdsa.PublicKey](contents[0], publicKeyBlock, x509.ParsePKIXPublicKey)
	if err != nil {
		return nil, err
	}
	keys := make([]tokenKey, len(publicKeys))
	for index, publicKey := range publicKeys {
		der, err := x509.MarshalPKIXPublicKey(publicKey)
		if err != nil {
			return nil, err
		}
		digest := sha256.Sum256(der)
		keys[index] = tokenKey{id: hex.EncodeToString(digest[:keyIDSize]), publicKey: publicKey}
	}
	return keys, nil
}

// ListTokenKeys returns the IDs of the keys in token.pub, or nil without credentials.
// An ID is the start of the SHA-256 digest of the key's DER encoding.
func (s *Security) ListTokenKeys() (ids []string) {
	if !s.HasCredentials() {
		return nil
	}
	for _, key := range s.tokenKeys.get() {
		ids = append(ids, key.id)
	}
	return ids
}
