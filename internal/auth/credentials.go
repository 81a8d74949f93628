package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

// Files of a credentials directory. docs/security.md says who gets each.
const (
	CAFile       = "ca.crt"    // at the top and in each role's subdirectory
	TokenKeyFile = "token.key" // at the top

	caKeyFile               = "ca.key"         // at the top
	nodeKeyPairFile         = "node.pem"       // certificate and key in one file, so that renewal is atomic
	tokenPublicKeyFile      = "token.pub"      // one or more keys
	assignmentPublicKeyFile = "assignment.pub" // in each role's subdirectory
	assignmentKeyFile       = "assignment.key" // only in the coordinators' subdirectory
)

const (
	authorityLifetime   = 10 * 365 * 24 * time.Hour
	certificateLifetime = 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for hosts whose wall clock is behind.
	clockSkewAllowance = 24 * time.Hour
)

var (
	defaultHosts    = []string{InternalServerName, "localhost", "127.0.0.1", "::1"}
	hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]{1,63}(\.[A-Za-z0-9_-]{1,63})*$`)
)

// issuer holds a cluster's long-lived keys.
type issuer struct {
	authority     *x509.Certificate
	authorityKey  *ecdsa.PrivateKey
	tokenKey      *ecdsa.PrivateKey
	assignmentKey ed25519.PrivateKey
}

// CreateCredentials writes a cluster's credentials to directory, with one
// subdirectory per role. hosts are the names and IP addresses, besides loopback,
// at which clients reach public listeners.
//
// If directory already holds credentials, only the node certificates are replaced,
// and they keep their previous hosts. Running nodes and issued tokens stay valid.
func CreateCredentials(directory string, hosts []string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("host %q must be an IP address or a DNS name, without a scheme or port", host)
		}
	}
	issuer, err := loadOrCreateIssuer(directory)
	if err != nil {
		return err
	}
	// A role that an earlier release lacked gets the hosts of the others.
	hosts = slices.Concat(hosts, readHosts(filepath.Join(directory, string(cluster.RoleCoordinator), nodeKeyPairFile)))
	for _, role := range cluster.Roles {
		roleDirectory := filepath.Join(directory, string(role))
		if err := issuer.writeTrustFiles(roleDirectory); err != nil {
			return err
		}
		if err := issuer.writeNodeKeyPair(filepath.Join(roleDirectory, nodeKeyPairFile), role, hosts); err != nil {
			return err
		}
	}
	return nil
}

// loadOrCreateIssuer writes CAFile last. Once that exists, a missing key is an
// error, because a new key would not match what the nodes already trust.
func loadOrCreateIssuer(directory string) (*issuer, error) {
	caPath := filepath.Join(directory, CAFile)
	authority, err := readCertificate(caPath)
	isNew := errors.Is(err, os.ErrNotExist)
	if err != nil && !isNew {
		return nil, err
	}
	i := &issuer{authority: authority}
	if i.authorityKey, err = loadKey(filepath.Join(directory, caKeyFile), isNew, generateP256Key); err != nil {
		return nil, err
	}
	if i.tokenKey, err = loadKey(filepath.Join(directory, TokenKeyFile), isNew, generateP256Key); err != nil {
		return nil, err
	}
	assignmentPath := filepath.Join(directory, string(cluster.RoleCoordinator), assignmentKeyFile)
	if i.assignmentKey, err = loadKey(assignmentPath, isNew, generateEd25519Key); err != nil {
		return nil, err
	}
	if isNew {
		err = i.createAuthority(caPath)
	}
	return i, err
}

func generateP256Key() (*ecdsa.PrivateKey, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

func generateEd25519Key() (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	return key, err
}

// loadKey reads the private key at path, or generates it if it is missing and mayCreate is set.
func loadKey[T any](path string, mayCreate bool, generate func() (T, error)) (T, error) {
	key, err := readPrivateKey[T](path)
	if !mayCreate || !errors.Is(err, os.ErrNotExist) {
		return key, err
	}
	if key, err = generate(); err != nil {
		return key, err
	}
	return key, writePrivateKey(path, key)
}

func writePrivateKey(path string, key any, precedingBlocks ...*pem.Block) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(path, append(precedingBlocks, &pem.Block{Type: privateKeyBlock, Bytes: der})...)
}

func newTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: commonName},
		NotBefore: now.Add(-clockSkewAllowance),
		NotAfter:  now.Add(lifetime),
	}
}

func (i *issuer) createAuthority(path string) error {
	template := newTemplate("Tuvalo cluster CA", authorityLifetime)
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
	template.KeyUsage = x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, template, template, i.authorityKey.Public(), i.authorityKey)
	if err != nil {
		return err
	}
	if i.authority, err = x509.ParseCertificate(der); err != nil {
		return err
	}
	return writePEM(path, &pem.Block{Type: certificateBlock, Bytes: der})
}

// writeTrustFiles keeps existing files, to which an operator may have appended keys.
func (i *issuer) writeTrustFiles(directory string) error {
	blocks := map[string]*pem.Block{CAFile: {Type: certificateBlock, Bytes: i.authority.Raw}}
	for name, key := range map[string]crypto.Signer{tokenPublicKeyFile: i.tokenKey, assignmentPublicKeyFile: i.assignmentKey} {
		der, err := x509.MarshalPKIXPublicKey(key.Public())
		if err != nil {
			return err
		}
		blocks[name] = &pem.Block{Type: publicKeyBlock, Bytes: der}
	}
	for name, block := range blocks {
		path := filepath.Join(directory, name)
		_, err := os.Stat(path)
		if errors.Is(err, os.ErrNotExist) {
			err = writePEM(path, block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readHosts returns the names and addresses of the certificate at path, if there is one.
func readHosts(path string) (hosts []string) {
	if certificate, err := readCertificate(path); err == nil {
		hosts = certificate.DNSNames
		for _, address := range certificate.IPAddresses {
			hosts = append(hosts, address.String())
		}
	}
	return hosts
}

func (i *issuer) writeNodeKeyPair(path string, role cluster.Role, hosts []string) error {
	hosts = slices.Concat(defaultHosts, hosts, readHosts(path))
	slices.Sort(hosts)

	template := newTemplate(string(role), certificateLifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range slices.Compact(hosts) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := generateP256Key()
	if err != nil {
		return err
	}
	der, err := x509.CreateCertificate(rand.Reader, template, i.authority, key.Public(), i.authorityKey)
	if err != nil {
		return fmt.Errorf("issue %s: %w", path, err)
	}
	return writePrivateKey(path, key, &pem.Block{Type: certificateBlock, Bytes: der})
}

// ReadNodeCertificateExpiry returns when the node certificates that CreateCredentials wrote to directory
// stop being valid, which is at the latest when their authority expires.
func ReadNodeCertificateExpiry(directory string) (time.Time, error) {
	var expiries []time.Time
	for _, name := range []string{CAFile, filepath.Join(string(cluster.RoleCoordinator), nodeKeyPairFile)} {
		certificate, err := readCertificate(filepath.Join(directory, name))
		if err != nil {
			return time.Time{}, err
		}
		expiries = append(expiries, certificate.NotAfter)
	}
	return slices.MinFunc(expiries, time.Time.Compare), nil
}
