package audience

import (
	"crypto/tls"
	"crypto/x509"
	"sync"
)

// chainVerifier checks each server's certificate chain once, because thousands of
// simulated browsers share the relays' cores. The server's side of a handshake is
// unchanged, and crypto/tls still checks its signature every time.
type chainVerifier struct {
	verified sync.Map // keys are a server name followed by a leaf certificate
}

// configureClient replaces the verification of config, whose ServerName must be set.
func (v *chainVerifier) configureClient(config *tls.Config) {
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		key := config.ServerName + "\x00" + string(leaf.Raw)
		if _, found := v.verified.Load(key); found {
			return nil
		}
		options := x509.VerifyOptions{DNSName: config.ServerName, Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
		for _, certificate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(certificate)
		}
		if _, err := leaf.Verify(options); err != nil {
			return err
		}
		v.verified.Store(key, struct{}{})
		return nil
	}
}
