package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// runHandshake returns the server's certificate, and the errors of both sides.
func runHandshake(serverConfig, clientConfig *tls.Config) (*x509.Certificate, error) {
	serverSide, clientSide := net.Pipe()
	// A pipe has no buffer, so an alert can deadlock with the peer's next record.
	_ = clientSide.SetDeadline(time.Now().Add(5 * time.Second))
	serverResult := make(chan error)
	go func() {
		err := tls.Server(serverSide, serverConfig).Handshake()
		serverSide.Close()
		serverResult <- err
	}()
	client := tls.Client(clientSide, clientConfig)
	err := client.Handshake()
	_, _ = io.Copy(io.Discard, client) // consumes a session ticket or an alert
	clientSide.Close()
	if err := errors.Join(err, <-serverResult); err != nil {
		return nil, err
	}
	return client.ConnectionState().PeerCertificates[0], nil
}

func (f fixture) newViewerTLS(t testing.TB, serverName string) *tls.Config {
	config := testenv.Must(LoadClientTLS(filepath.Join(f.directory, CAFile)))(t)
	config.ServerName = serverName
	return config
}

func TestTLSAdmitsOnlyTheIntendedPeers(t *testing.T) {
	f := newFixture(t, "*.relays.example", "192.0.2.7")
	foreignNode := newFixture(t).relay.InternalClientTLS(cluster.RoleRelay)
	foreignNode.RootCAs = f.relay.authority
	for _, test := range []struct {
		name           string
		server, client *tls.Config
		accepted       bool
	}{
		{"node to node", f.coordinator.InternalServerTLS(), f.relay.InternalClientTLS(cluster.RoleCoordinator), true},
		{"relay in place of an archive node", f.relay.InternalServerTLS(), f.coordinator.InternalClientTLS(cluster.RoleArchive), false},
		{"viewer to internal listener", f.relay.InternalServerTLS(), f.newViewerTLS(t, InternalServerName), false},
		{"client of another cluster", f.relay.InternalServerTLS(), foreignNode, false},
		{"server of another cluster", newFixture(t).relay.PublicServerTLS(), f.relay.InternalClientTLS(cluster.RoleRelay), false},
		{"wildcard host", f.relay.PublicServerTLS(), f.newViewerTLS(t, "a.relays.example"), true},
		{"IP address", f.relay.PublicServerTLS(), f.newViewerTLS(t, "192.0.2.7"), true},
		{"unlisted host", f.relay.PublicServerTLS(), f.newViewerTLS(t, "other.example"), false},
	} {
		if _, err := runHandshake(test.server, test.client); (err == nil) != test.accepted {
			t.Errorf("%s: error = %v, expected accepted = %v", test.name, err, test.accepted)
		}
	}
}

func TestPrivateKeysStayWithTheirOwners(t *testing.T) {
	files := os.DirFS(newFixture(t).directory)
	var keyFiles []string
	testenv.RequireNoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && bytes.Contains(testenv.Must(fs.ReadFile(files, path))(t), []byte(privateKeyBlock)) {
			keyFiles = append(keyFiles, path)
			if mode := testenv.Must(entry.Info())(t).Mode(); mode != 0o600 {
				t.Errorf("%s has mode %v, expected 0600", path, mode)
			}
		}
		return err
	}))
	expected := []string{"archive/node.pem", "ca.key", "coordinator/assignment.key", "coordinator/node.pem", "ingest/node.pem", "origin/node.pem", "relay/node.pem", "token.key"}
	if !slices.Equal(keyFiles, expected) {
		t.Errorf("private keys are in %v, expected %v", keyFiles, expected)
	}
}

func TestRenewedCertificateIsReloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "old.example")
		server, viewer := f.relay.PublicServerTLS(), f.newViewerTLS(t, "old.example")
		original := testenv.Must(runHandshake(server, viewer))(t)
		token := testenv.Must(f.minter.Mint(ScopeWatch, "final", time.Hour))(t)

		time.Sleep(time.Minute)
		testenv.RequireNoError(t, CreateCredentials(f.directory, []string{"new.example"}))
		renewed := testenv.Must(runHandshake(server, viewer))(t)
		if !renewed.NotAfter.After(original.NotAfter) || !f.relay.CertificateExpiry().Equal(renewed.NotAfter) {
			t.Errorf("expiry after renewal = %v, expected later than %v", renewed.NotAfter, original.NotAfter)
		}
		testenv.RequireNoError(t, renewed.VerifyHostname("new.example"))
		testenv.RequireNoError(t, f.relay.VerifyToken(token, ScopeWatch, "final"))

		testenv.RequireNoError(t, os.WriteFile(f.relay.InternalFiles().CertFile, []byte("truncated"), 0o600))
		time.Sleep(reloadInterval)
		if !testenv.Must(runHandshake(server, viewer))(t).Equal(renewed) {
			t.Error("an invalid file replaced the certificate")
		}
	})
}

func TestTokenKeyRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, next := newFixture(t), newFixture(t)
		path := filepath.Join(current.directory, "relay", tokenPublicKeyFile)
		currentKey := testenv.Must(os.ReadFile(path))(t)
		nextKey := testenv.Must(os.ReadFile(filepath.Join(next.directory, "relay", tokenPublicKeyFile)))(t)
		verifyWithKeys := func(signer fixture, keys ...[]byte) error {
			testenv.RequireNoError(t, os.WriteFile(path, slices.Concat(keys...), 0o644))
			time.Sleep(reloadInterval)
			return current.relay.VerifyToken(testenv.Must(signer.minter.Mint(ScopeWatch, "final", time.Hour))(t), ScopeWatch, "final")
		}
		testenv.RequireNoError(t, verifyWithKeys(current, nextKey, currentKey))
		testenv.RequireNoError(t, verifyWithKeys(next, nextKey, currentKey))
		testenv.RequireCode(t, verifyWithKeys(current, nextKey), protocol.CodeUnauthorized)
	})
}

func TestPublicCertificateIsServedOnlyToClients(t *testing.T) {
	f, publicAuthority := newFixture(t), newFixture(t, "watch.example")
	security := testenv.Must(Load(Options{
		Directory: filepath.Join(f.directory, "relay"), Role: cluster.RoleRelay,
		PublicCertFile: publicAuthority.relay.InternalFiles().CertFile,
	}))(t)
	testenv.Must(runHandshake(security.PublicServerTLS(), publicAuthority.newViewerTLS(t, "watch.example")))(t)
	testenv.Must(runHandshake(security.InternalServerTLS(), f.coordinator.InternalClientTLS(cluster.RoleRelay)))(t)
}

func TestLoadAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	f := newFixture(t)
	for _, path := range testenv.Must(filepath.Glob(filepath.Join(f.directory, "relay", "*")))(t) {
		content := bytes.ReplaceAll(testenv.Must(os.ReadFile(path))(t), []byte("\n"), []byte("\r\n"))
		testenv.RequireNoError(t, os.WriteFile(path, append([]byte("\uFEFF"), content...), 0o600))
	}
	relay := testenv.Must(LoadRole(f.directory, cluster.RoleRelay))(t)
	testenv.Must(runHandshake(relay.InternalServerTLS(), f.coordinator.InternalClientTLS(cluster.RoleRelay)))(t)
}

func TestCredentialErrorsNameTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := Load(Options{Directory: filepath.Join(f.directory, "relay"), Role: cluster.RoleOrigin})
		testenv.RequireErrorContains(t, err, `certificate is for role "relay"`)
		testenv.RequireErrorContains(t, CreateCredentials(f.directory, []string{"https://a.example"}), "without a scheme or port")

		time.Sleep(certificateLifetime + time.Hour)
		_, err = LoadRole(f.directory, cluster.RoleRelay)
		testenv.RequireErrorContains(t, err, "expired")

		testenv.RequireNoError(t, os.Remove(filepath.Join(f.directory, caKeyFile)))
		testenv.RequireErrorContains(t, CreateCredentials(f.directory, nil), caKeyFile)
	})
}

// BenchmarkHandshake times both sides of a viewer's handshake over a pipe.
func BenchmarkHandshake(b *testing.B) {
	f := newFixture(b)
	for _, variant := range []struct {
		name      string
		configure func(server, client *tls.Config)
	}{
		{"default", func(_, _ *tls.Config) {}},
		{"hybrid key exchange", func(server, _ *tls.Config) { server.CurvePreferences = nil }},
		{"resumed", func(server, client *tls.Config) {
			server.SessionTicketsDisabled, client.ClientSessionCache = false, tls.NewLRUClientSessionCache(1)
		}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			server, client := f.relay.PublicServerTLS(), f.newViewerTLS(b, "localhost")
			variant.configure(server, client)
			var serverTime time.Duration
			for b.Loop() {
				serverTime += measureServerHandshake(b, server, client)
			}
			b.ReportMetric(float64(serverTime.Microseconds())/float64(b.N), "server-µs/op")
		})
	}
}

// timedConn accumulates the time spent waiting for the peer.
type timedConn struct {
	net.Conn
	waitTime time.Duration
}

func (c *timedConn) addWaitTime(start time.Time) { c.waitTime += time.Since(start) }

func (c *timedConn) Read(data []byte) (int, error) {
	defer c.addWaitTime(time.Now())
	return c.Conn.Read(data)
}

func (c *timedConn) Write(data []byte) (int, error) {
	defer c.addWaitTime(time.Now())
	return c.Conn.Write(data)
}

func measureServerHandshake(b *testing.B, serverConfig, clientConfig *tls.Config) time.Duration {
	serverSide, clientSide := net.Pipe()
	clientDone := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, tls.Client(clientSide, clientConfig))
		close(clientDone)
	}()
	conn, start := &timedConn{Conn: serverSide}, time.Now()
	testenv.RequireNoError(b, tls.Server(conn, serverConfig).Handshake())
	elapsed := time.Since(start)
	serverSide.Close()
	<-clientDone
	return elapsed - conn.waitTime
}

func TestTruncatedTokenKeysAreRefused(t *testing.T) {
	key := testenv.Must(ReadTextFile(filepath.Join(newFixture(t).directory, "relay", tokenPublicKeyFile)))(t)
	for length := 1; length <= len(key); length++ {
		content := slices.Concat([]byte("# ----- current key -----\n"), key, []byte("\n"), key[:length])
		if keys, err := parseTokenKeys([][]byte{content}); (err == nil) != (length == len(key)) {
			t.Fatalf("with %d of the second key's %d bytes: %d keys, error %v", length, len(key), len(keys), err)
		}
	}
}

func FuzzParseTokenKeys(f *testing.F) {
	key := testenv.Must(os.ReadFile(filepath.Join(newFixture(f).directory, "relay", tokenPublicKeyFile)))(f)
	f.Add(slices.Concat(key, key))
	f.Add(slices.Concat(key[:92], key))
	f.Fuzz(func(t *testing.T, content []byte) {
		startCount := bytes.Count(slices.Concat([]byte("\n"), content), []byte("\n-----BEGIN PUBLIC KEY-----\n"))
		if keys, err := parseTokenKeys([][]byte{content}); err == nil && len(keys) < startCount {
			t.Errorf("loaded %d of %d keys without an error", len(keys), startCount)
		}
	})
}

func TestMinterFollowsARotatedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, next := newFixture(t), newFixture(t)
		testenv.RequireNoError(t, os.Rename(filepath.Join(next.directory, TokenKeyFile), filepath.Join(current.directory, TokenKeyFile)))
		time.Sleep(reloadInterval)
		token := testenv.Must(current.minter.Mint(ScopeWatch, "final", time.Hour))(t)
		testenv.RequireNoError(t, next.relay.VerifyToken(token, ScopeWatch, "final"))
	})
}

func TestIngestCredentialsAreAddedWithEarlierHostsAndReachOnlyCoordinators(t *testing.T) {
	f := newFixture(t, "old.example")
	testenv.RequireNoError(t, os.RemoveAll(filepath.Join(f.directory, string(cluster.RoleIngest))))
	testenv.RequireNoError(t, CreateCredentials(f.directory, nil))
	ingest := testenv.Must(LoadRole(f.directory, cluster.RoleIngest))(t)
	testenv.Must(runHandshake(ingest.PublicServerTLS(), f.newViewerTLS(t, "old.example")))(t)
	testenv.Must(runHandshake(f.coordinator.InternalServerTLS(), ingest.InternalClientTLS(cluster.RoleCoordinator)))(t)
	_, err := runHandshake(f.relay.InternalServerTLS(), ingest.InternalClientTLS(cluster.RoleRelay))
	testenv.RequireErrorContains(t, err, "only coordinators accept")
}
