package auth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestInvalidPublicCertificateKeepsThePreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		createKeyPair := func() []byte { return testenv.Must(os.ReadFile(newFixture(t).relay.InternalFiles().CertFile))(t) }
		expired := createKeyPair()
		time.Sleep(certificateLifetime + time.Hour)
		f, path := newFixture(t), filepath.Join(t.TempDir(), "public.pem")
		options := Options{Directory: filepath.Join(f.directory, "relay"), Role: cluster.RoleRelay, PublicCertFile: path}
		// A node starts with an expired public certificate, because its other listeners still work.
		testenv.RequireNoError(t, os.WriteFile(path, expired, 0o600))
		security := testenv.Must(Load(options))(t)
		isReloaded := func(content []byte) bool {
			previous := security.publicCertificate.get()
			testenv.RequireNoError(t, os.WriteFile(path, content, 0o600))
			time.Sleep(reloadInterval)
			return security.publicCertificate.get() != previous
		}
		authority := testenv.Must(os.ReadFile(filepath.Join(f.directory, CAFile)))(t)
		leaf := testenv.Must(os.ReadFile(f.relay.InternalFiles().CertFile))(t)
		chain := slices.Concat(leaf, authority)
		truncated := bytes.Clone(chain[:len(chain)-200])
		lines := bytes.SplitAfter(chain, []byte("\n"))
		damaged := bytes.Join(slices.Delete(lines, len(lines)-5, len(lines)-4), nil)
		for name, content := range map[string][]byte{
			"expired": expired, "truncated": truncated, "damaged issuer": damaged, "expired issuer": append(createKeyPair(), expired...),
			"another issuer": append(createKeyPair(), authority...),
		} {
			if !isReloaded(createKeyPair()) || isReloaded(content) {
				t.Errorf("%s: expected only the valid certificate before it to be reloaded", name)
			}
		}
		if !isReloaded(chain) || !isReloaded(append(chain, expired...)) {
			t.Error("a chain whose first two certificates are valid was not reloaded")
		}

		leaf, issuer, upperIssuer, _ := createChainWithIntermediates(t)
		block, _ := pem.Decode(issuer)
		block.Bytes[len(block.Bytes)-1] ^= 1
		for name, content := range map[string][]byte{
			"cut after the leaf": leaf, "zeroed after the leaf": slices.Concat(leaf, make([]byte, len(issuer))),
			"zeroed after the issuer":             slices.Concat(leaf, issuer, make([]byte, len(upperIssuer))),
			"wrong bit in the issuer's signature": slices.Concat(leaf, pem.EncodeToMemory(block), upperIssuer),
		} {
			if !isReloaded(slices.Concat(leaf, upperIssuer, issuer)) || !isReloaded(slices.Concat(leaf, issuer, upperIssuer)) || isReloaded(content) {
				t.Errorf("%s: expected only the complete chains before it to be reloaded", name)
			}
		}
	})
}

func TestChainThatTheHostsRootsNoLongerVerifyKeepsThePreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf, issuer, upperIssuer, root := createChainWithIntermediates(t)
		block, _ := pem.Decode(upperIssuer)
		block.Bytes[len(block.Bytes)-1] ^= 1
		f := newFixture(t)
		otherAuthority := testenv.Must(os.ReadFile(filepath.Join(f.directory, CAFile)))(t)
		for name, test := range map[string]struct {
			content        []byte
			expectedReload bool
		}{
			"cut after the first intermediate": {slices.Concat(leaf, issuer), false},
			"wrong bit in the last signature":  {slices.Concat(leaf, issuer, pem.EncodeToMemory(block)), false},
			"complete":                         {slices.Concat(leaf, issuer, upperIssuer, root), true},
			"unknown authority":                {append(testenv.Must(os.ReadFile(f.relay.InternalFiles().CertFile))(t), otherAuthority...), true},
		} {
			path := filepath.Join(t.TempDir(), "public.pem")
			testenv.RequireNoError(t, os.WriteFile(path, slices.Concat(leaf, issuer, upperIssuer), 0o600))
			security := testenv.Must(Load(Options{Directory: filepath.Join(f.directory, "relay"), Role: cluster.RoleRelay, PublicCertFile: path}))(t)
			security.publicRoots = x509.NewCertPool()
			security.publicRoots.AppendCertsFromPEM(root)
			previous := security.publicCertificate.get()
			testenv.RequireNoError(t, os.WriteFile(path, test.content, 0o600))
			if time.Sleep(reloadInterval); (security.publicCertificate.get() != previous) != test.expectedReload {
				t.Errorf("%s: reloaded = %t, expected %t", name, !test.expectedReload, test.expectedReload)
			}
		}
	})
}

func TestCertificateExpiryIncludesTheAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, expected := newFixture(t), time.Now().Add(authorityLifetime)
		time.Sleep(authorityLifetime - 24*time.Hour)
		testenv.RequireNoError(t, CreateCredentials(f.directory, nil))
		if expiry := testenv.Must(LoadRole(f.directory, cluster.RoleRelay))(t).CertificateExpiry(); !expiry.Equal(expected) {
			t.Errorf("the expiry is %v, expected the authority's, %v", expiry, expected)
		}
		if expiry := testenv.Must(ReadNodeCertificateExpiry(f.directory))(t); !expiry.Equal(expected) {
			t.Errorf("the expiry of the directory is %v, expected %v", expiry, expected)
		}
	})
}

// createChainWithIntermediates returns PEM text. leaf includes the private key.
func createChainWithIntermediates(t *testing.T) (leaf, lower, upper, root []byte) {
	var issuer *x509.Certificate
	var issuerKey ed25519.PrivateKey
	var blocks [][]byte
	for _, name := range []string{"root", "upper", "lower", "leaf"} {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", name))
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true, IsCA: name != "leaf",
		}
		if issuer == nil {
			issuer, issuerKey = template, key
		}
		der := testenv.Must(x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey))(t)
		blocks = append(blocks, pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: der}))
		issuer, issuerKey = template, key
	}
	keyBlock := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testenv.Must(x509.MarshalPKCS8PrivateKey(issuerKey))(t)})
	return slices.Concat(keyBlock, blocks[3]), blocks[2], blocks[1], blocks[0]
}

// Clients that trust the newer root ignore its cross-certificate, so that may use SHA-1.
func TestChainMayHaveACrossCertificateWithSHA1(t *testing.T) {
	var chain []*x509.Certificate // from the older root to the leaf
	var issuerKey *ecdsa.PrivateKey
	for index, name := range []string{"older root", "newer root", "intermediate", "leaf"} {
		key := testenv.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true, IsCA: name != "leaf"}
		if index < 2 {
			template.SignatureAlgorithm = x509.ECDSAWithSHA1
		}
		issuer := template
		if index == 0 {
			issuerKey = key
		} else {
			issuer = chain[index-1]
		}
		der := testenv.Must(x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey))(t)
		chain, issuerKey = append(chain, testenv.Must(x509.ParseCertificate(der))(t)), key
	}
	leaf, crossCertificate := chain[3], chain[1]
	if !isSignedBy(leaf, chain[:3]) {
		t.Error("the valid chain is refused")
	}
	if isSignedBy(chain[2], chain[:2]) {
		t.Error("a chain is accepted whose leaf has a direct issuer with a SHA-1 signature")
	}
	if crossCertificate.Signature[len(crossCertificate.Signature)-1] ^= 1; isSignedBy(leaf, chain[:3]) {
		t.Error("the chain is accepted with a wrong bit in the signature of its cross-certificate")
	}
}
