package audience

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"
)

func TestChainVerifierCachesOnlyValidNames(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	var verifier chainVerifier
	for _, name := range []string{"other.test", "example.com", "example.com", "other.test"} {
		config := &tls.Config{ServerName: name, RootCAs: roots}
		verifier.configureClient(config)
		err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{server.Certificate()}})
		if (err == nil) != (name == "example.com") {
			t.Errorf("%s: error %v", name, err)
		}
	}
}
