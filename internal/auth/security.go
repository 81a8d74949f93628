// Package auth implements the trust model of docs/security.md: TLS certificates,
// client tokens, signed assignments, and the loopback-only mode without credentials.
package auth

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/revocation"
)

// InternalServerName is in every node certificate. Nodes verify it in place of the
// dialed host, so a new host needs no new certificate for node-to-node traffic.
const InternalServerName = "node.tuvalo.internal"

// Security holds one node's credentials. It is safe for concurrent use.
type Security struct {
	directory         string // empty without credentials
	authority         *x509.CertPool
	authorityPEM      []byte
	authorityExpiry   atomic.Pointer[time.Time] // of the issuer of nodeCertificate
	nodeCertificate   *reloader[*tls.Certificate]
	publicCertificate *reloader[*tls.Certificate]
	publicRoots       *x509.CertPool // nil for those of the host
	tokenKeys         *reloader[[]tokenKey]
	tokenAudience     string
	verifiedTokens    signatureCache[signedClaims]
	getRevocations    func() *revocation.List // nil on a node that serves no viewers

	assignmentPublicKey  ed25519.PublicKey
	assignmentPrivateKey ed25519.PrivateKey // nil except on coordinators
	verifiedAssignments  signatureCache[assignmentClaims]
	identity             *cluster.IdentitySet // nil with credentials, whose keys identify the cluster
}

// Options locates a node's credentials.
type Options struct {
	// Directory is the subdirectory that CreateCredentials made for Role.
	Directory string
	Role      cluster.Role
	// PublicCertFile replaces the node certificate on the public listener.
	// PublicKeyFile defaults to the same file.
	PublicCertFile, PublicKeyFile string
	// TokenAudience must be in the aud claim of a token that has one. It defaults to "tuvalo".
	TokenAudience string
	// Logger reports reloads. It may be nil.
	Logger *slog.Logger
}

// NewInsecure returns the Security of a node without credentials: no TLS, no
// tokens, and only requests from loopback hosts and origins.
func NewInsecure() *Security {
	// Every such node derives the same key, so assignments take the same code path.
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return &Security{assignmentPrivateKey: key, assignmentPublicKey: key.Public().(ed25519.PublicKey)}
}

// SetIdentity makes a Security from NewInsecure sign assignments for identity, and refuse
// those of other clusters. It must precede any other use.
func (s *Security) SetIdentity(identity *cluster.IdentitySet) { s.identity = identity }

// Load reads a node's credentials. Certificates and token keys are read again
// when their files change.
func Load(options Options) (*Security, error) {
	s := &Security{directory: options.Directory, tokenAudience: cmp.Or(options.TokenAudience, defaultTokenAudience)}
	files := s.InternalFiles()
	var err error
	if s.authority, s.authorityPEM, err = loadCertificatePool(files.CAFile); err != nil {
		return nil, err
	}
	s.nodeCertificate, err = newReloader(options.Logger, func(contents [][]byte) (*tls.Certificate, error) {
		return s.parseNodeCertificate(contents, options.Role)
	}, files.CertFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	s.publicCertificate = s.nodeCertificate
	if options.PublicCertFile != "" {
		keyFile := cmp.Or(options.PublicKeyFile, options.PublicCertFile)
		if s.publicCertificate, err = newReloader(options.Logger, parseKeyPair, options.PublicCertFile, keyFile); err != nil {
			return nil, err
		}
		// A node starts with an expired one, because its other listeners still work.
		s.publicCertificate.parse = s.parseRenewedKeyPair
	}
	s.tokenKeys, err = newReloader(options.Logger, parseTokenKeys, filepath.Join(s.directory, tokenPublicKeyFile))
	if err != nil {
		return nil, err
	}
	if err := s.loadAssignmentKeys(options.Role); err != nil {
		return nil, err
	}
	return s, nil
}

// LoadRole loads the credentials of role from a directory made by CreateCredentials.
func LoadRole(directory string, role cluster.Role) (*Security, error) {
	return Load(Options{Directory: filepath.Join(directory, string(role)), Role: role})
}

func (s *Security) loadAssignmentKeys(role cluster.Role) (err error) {
	s.assignmentPublicKey, err = readPEM[ed25519.PublicKey](
		filepath.Join(s.directory, assignmentPublicKeyFile), publicKeyBlock, x509.ParsePKIXPublicKey)
	if err == nil && role == cluster.RoleCoordinator {
		s.assignmentPrivateKey, err = readPrivateKey[ed25519.PrivateKey](filepath.Join(s.directory, assignmentKeyFile))
	}
	return err
}

func parseKeyPair(contents [][]byte) (*tls.Certificate, error) {
	// X509KeyPair skips a damaged block of the chain.
	if _, err := parsePEM[*x509.Certificate](contents[0], certificateBlock, parseCertificate); err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(contents[0], contents[1])
	return &certificate, err
}

// parseRenewedKeyPair also rejects a public certificate outside its validity period or without its issuer.
func (s *Security) parseRenewedKeyPair(contents [][]byte) (*tls.Certificate, error) {
	certificate, err := parseKeyPair(contents)
	if err != nil {
		return nil, err
	}
	if start, end := getValidityPeriod(certificate); time.Now().Before(start) || time.Now().After(end) {
		return nil, fmt.Errorf("the certificate and its issuer are valid only from %v to %v", start, end)
	}
	issuers, previousIssuers := listIssuers(certificate), listIssuers(*s.publicCertificate.value.Load())
	switch {
	case bytes.ContainsRune(contents[0], 0):
		return nil, errors.New("the file has a zero byte, as after a crash during its copy")
	case len(issuers) > 0 && !isSignedBy(certificate.Leaf, issuers):
		return nil, errors.New("a certificate of the chain has another issuer or a wrong signature")
	case len(issuers) == 0 && len(previousIssuers) > 0 && !bytes.Equal(previousIssuers[0].RawIssuer, previousIssuers[0].RawSubject):
		return nil, errors.New("the file has no intermediate certificate, unlike the previous one; if it needs none, restart the node")
	}
	return certificate, s.checkPathToRoot(certificate, *s.publicCertificate.value.Load())
}

// checkPathToRoot rejects renewed if it leads to an authority through which publicRoots verify previous, but they do not
// verify renewed. The chain of any other authority passes, because clients may have a root that the host lacks.
func (s *Security) checkPathToRoot(renewed, previous *tls.Certificate) error {
	_, err := s.verifyPublicChain(renewed, time.Now())
	if err == nil {
		return nil
	}
	_, previousEnd := getValidityPeriod(previous)
	paths, _ := s.verifyPublicChain(previous, slices.MinFunc([]time.Time{time.Now(), previousEnd}, time.Time.Compare))
	authorities, chain := slices.Concat(paths...), append(listIssuers(renewed), renewed.Leaf)
	for _, certificate := range chain {
		hasIssuerName := func(other *x509.Certificate) bool { return bytes.Equal(other.RawSubject, certificate.RawIssuer) }
		if !slices.ContainsFunc(chain, hasIssuerName) && slices.ContainsFunc(authorities, hasIssuerName) {
			return fmt.Errorf("the host's roots verify the previous chain but not this one; if it is valid, restart the node: %w", err)
		}
	}
	return nil
}

func (s *Security) verifyPublicChain(certificate *tls.Certificate, now time.Time) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: s.publicRoots, Intermediates: x509.NewCertPool(), CurrentTime: now}
	for _, issuer := range listIssuers(certificate) {
		options.Intermediates.AddCert(issuer)
	}
	return certificate.Leaf.Verify(options)
}

// isSignedBy reports whether one of issuers has signed certificate, and the same holds for that one if the others name its issuer.
func isSignedBy(certificate *x509.Certificate, issuers []*x509.Certificate) bool {
	return isSignedAtDepth(certificate, issuers, 0)
}

// isSignedAtDepth is isSignedBy for a certificate that is depth signatures away from the leaf.
func isSignedAtDepth(certificate *x509.Certificate, issuers []*x509.Certificate, depth int) bool {
	for index, issuer := range issuers {
		err := certificate.CheckSignatureFrom(issuer)
		if _, isInsecure := errors.AsType[x509.InsecureAlgorithmError](err); isInsecure && depth > 1 {
			// Clients that trust a newer root ignore its cross-certificate, but need the leaf's issuer. CheckSignature accepts SHA-1.
			err = issuer.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature)
		}
		if err != nil {
			continue
		}
		others := slices.Delete(slices.Clone(issuers), index, index+1)
		isNamed := func(other *x509.Certificate) bool { return bytes.Equal(other.RawSubject, issuer.RawIssuer) }
		// Clients check no signature of a root, which may use SHA-1.
		return bytes.Equal(issuer.RawSubject, issuer.RawIssuer) || !slices.ContainsFunc(others, isNamed) || isSignedAtDepth(issuer, others, depth+1)
	}
	return false
}

// listIssuers returns the certificates after the leaf of a chain from parseKeyPair.
func listIssuers(certificate *tls.Certificate) []*x509.Certificate {
	issuers, _ := x509.ParseCertificates(slices.Concat(certificate.Certificate[1:]...)) // parseKeyPair has parsed them
	return issuers
}

// getValidityPeriod covers the leaf and the next certificate of a chain from parseKeyPair.
// Later ones are often cross-signed roots, which most clients do not need.
func getValidityPeriod(certificate *tls.Certificate) (start, end time.Time) {
	start, end = certificate.Leaf.NotBefore, certificate.Leaf.NotAfter
	if issuers := listIssuers(certificate); len(issuers) > 0 {
		issuer := issuers[0]
		start = slices.MaxFunc([]time.Time{start, issuer.NotBefore}, time.Time.Compare)
		end = slices.MinFunc([]time.Time{end, issuer.NotAfter}, time.Time.Compare)
	}
	return start, end
}

// parseNodeCertificate rejects a certificate that the other nodes would reject.
func (s *Security) parseNodeCertificate(contents [][]byte, role cluster.Role) (*tls.Certificate, error) {
	certificate, err := parseKeyPair(contents)
	if err != nil {
		return nil, err
	}
	if name := certificate.Leaf.Subject.CommonName; name != string(role) {
		return nil, fmt.Errorf("certificate is for role %q, but this node's role is %q", name, role)
	}
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: s.authority, DNSName: InternalServerName})
	if err != nil {
		return nil, err
	}
	var authorityExpiries []time.Time
	for _, chain := range chains {
		authorityExpiries = append(authorityExpiries, chain[len(chain)-1].NotAfter)
	}
	s.authorityExpiry.Store(new(slices.MaxFunc(authorityExpiries, time.Time.Compare)))
	return certificate, nil
}

// HasCredentials reports whether TLS and tokens are in force.
func (s *Security) HasCredentials() bool { return s.directory != "" }

// Files locates the mutual TLS credentials.
type Files struct {
	CertFile, KeyFile, CAFile string
}

// InternalFiles returns the zero value without credentials. The certificate's
// common name is the node's role.
func (s *Security) InternalFiles() Files {
	if !s.HasCredentials() {
		return Files{}
	}
	return locateInternalFiles(s.directory)
}

func locateInternalFiles(directory string) Files {
	keyPair := filepath.Join(directory, nodeKeyPairFile)
	return Files{CertFile: keyPair, KeyFile: keyPair, CAFile: filepath.Join(directory, CAFile)}
}

// CheckNodeCertificate fails once the node certificate or its authority has expired, because peers then refuse new connections.
func (s *Security) CheckNodeCertificate() error {
	if !s.HasCredentials() {
		return nil
	}
	if expiry := s.getNodeCertificateExpiry(); time.Now().After(expiry) {
		return fmt.Errorf("%s or its authority expired at %v; renew it with 'tuvalo credentials'", nodeKeyPairFile, expiry)
	}
	return nil
}

func (s *Security) getNodeCertificateExpiry() time.Time {
	node := s.nodeCertificate.get().Leaf.NotAfter
	return slices.MinFunc([]time.Time{node, *s.authorityExpiry.Load()}, time.Time.Compare)
}

// CertificateExpiry returns the earliest expiry of the node certificate, its authority and
// the public certificate. It requires credentials.
func (s *Security) CertificateExpiry() time.Time {
	_, public := getValidityPeriod(s.publicCertificate.get())
	return slices.MinFunc([]time.Time{s.getNodeCertificateExpiry(), public}, time.Time.Compare)
}
