package auth

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"os"
	"sync"

	"tuvalo.example/spectator/internal/node/wait"
)

// ExportInternalFiles keeps the last valid mutual TLS credentials in directory, as plain PEM, until stop
// deletes it. etcd reads its files for each new connection, and fails on any that needs validation or decoding.
// Without credentials, files is the zero value.
func (s *Security) ExportInternalFiles(directory string) (files Files, stop func(), err error) {
	if !s.HasCredentials() {
		return Files{}, func() {}, nil
	}
	files = locateInternalFiles(directory)
	exported := s.nodeCertificate.get()
	if err := writeKeyPair(files.CertFile, exported); err != nil {
		return Files{}, nil, err
	}
	if err := os.WriteFile(files.CAFile, s.authorityPEM, 0o600); err != nil {
		return Files{}, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, reloadInterval) == nil {
			if current := s.nodeCertificate.get(); current == exported {
				continue
			} else if err := writeKeyPair(files.CertFile, current); err != nil {
				s.nodeCertificate.logger.Error("cannot give etcd the renewed node certificate", "error", err)
			} else {
				exported = current
			}
		}
	})
	return files, func() {
		cancel()
		group.Wait()
		os.RemoveAll(directory)
	}, nil
}

func writeKeyPair(path string, certificate *tls.Certificate) error {
	return writePrivateKey(path, certificate.PrivateKey, &pem.Block{Type: certificateBlock, Bytes: certificate.Leaf.Raw})
}
