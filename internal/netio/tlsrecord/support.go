package tlsrecord

import (
	"bytes"
	"crypto/fips140"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
)

// CheckSupport returns why this process leaves all records to crypto/tls, or nil. Its first call tests the assembly.
var CheckSupport = sync.OnceValue(func() error {
	switch {
	case fips140.Enabled():
		return errors.New("FIPS 140 mode is on")
	case len(vectorSizes) == 0:
		return errors.New("the CPU lacks VAES or VPCLMULQDQ")
	}
	return runSelfTest()
})

// runSelfTest compares the assembly with crypto/cipher, with every size of tail after zero to two groups and at the limit.
func runSelfTest() error {
	content := make([]byte, 0, maxContentSize)
	for digest := sha256.Sum256(nil); len(content) < maxContentSize; digest = sha256.Sum256(digest[:]) {
		content = append(content, digest[:]...)
	}
	for index := range 3*maxGroupSize + 1 {
		size := index
		if index == 3*maxGroupSize {
			size = maxContentSize
		}
		key, nonce := [16]byte(content[index:]), [12]byte(content[2*index:])
		var expanded gcmKey
		expanded.setKey(&key, vectorSizes[0])
		actual := expanded.appendRecord(nil, nonce, typeApplicationData, content[:size])
		if !bytes.Equal(actual, sealStandardRecord(key, nonce, typeApplicationData, content[:size])) {
			return fmt.Errorf("the self-test failed: a record of %d bytes differs from that of crypto/cipher", size)
		}
	}
	return nil
}

// sealStandardRecord is gcmKey.appendRecord on crypto/cipher.
func sealStandardRecord(key [16]byte, nonce [12]byte, kind contentType, content []byte) []byte {
	header := encodeHeader(len(content) + 1)
	return newStandardCipher(key).Seal(bytes.Clone(header[:]), nonce[:], append(bytes.Clone(content), byte(kind)), header[:])
}
