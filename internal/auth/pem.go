package auth

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// PEM block types.
const (
	certificateBlock = "CERTIFICATE"
	privateKeyBlock  = "PRIVATE KEY"
	publicKeyBlock   = "PUBLIC KEY"
)

var lineBreakPattern = regexp.MustCompile(`[\s\pZ]*[\r\n][\s\pZ]*`)

// blockStartPattern also matches a first line that the end of the file has truncated.
var blockStartPattern = regexp.MustCompile(`-----BEGIN|(?m:^)(-{1,5}|-----B(E(GI?)?)?)\z`)

// ReadTextFile reads a credential in UTF-8, or in UTF-16 with a byte order mark. It returns
// the lines that are not blank, without surrounding white space and separated by "\n".
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return lineBreakPattern.ReplaceAll(bytes.TrimSpace(content), []byte("\n")), nil
}

// parsePEM returns the values of all blocks of blockType, of which there must be at least one.
func parsePEM[T any](content []byte, blockType string, parseDER func([]byte) (any, error)) ([]T, error) {
	var values []T
	blockCount := 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
		if block.Type != blockType {
			continue
		}
		parsed, err := parseDER(block.Bytes)
		if err != nil {
			return nil, err
		}
		value, ok := parsed.(T)
		if !ok {
			return nil, fmt.Errorf("PEM block holds a %T, expected a %T", parsed, value)
		}
		values = append(values, value)
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("no valid PEM block of type %q", blockType)
	}
	if len(blockStartPattern.FindAllIndex(content, -1)) > blockCount { // pem.Decode skips such a block
		return nil, errors.New("a PEM block is incomplete or damaged")
	}
	return values, nil
}

// readPEM returns the value of the file's first block of blockType.
func readPEM[T any](path, blockType string, parseDER func([]byte) (any, error)) (value T, err error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return value, err
	}
	values, err := parsePEM[T](content, blockType, parseDER)
	if err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return values[0], nil
}

func readPrivateKey[T any](path string) (T, error) {
	return readPEM[T](path, privateKeyBlock, x509.ParsePKCS8PrivateKey)
}

func readCertificate(path string) (*x509.Certificate, error) {
	return readPEM[*x509.Certificate](path, certificateBlock, parseCertificate)
}

func parseCertificate(der []byte) (any, error) { return x509.ParseCertificate(der) }

// writePEM replaces path atomically, so that a running node never reads a partial
// file. A file with a private key is readable only by its owner.
func writePEM(path string, blocks ...*pem.Block) error {
	var content []byte
	mode := os.FileMode(0o644)
	for _, block := range blocks {
		content = append(content, pem.EncodeToMemory(block)...)
		if block.Type == privateKeyBlock {
			mode = 0o600
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".pem-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
