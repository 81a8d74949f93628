package tlsrecord

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"io"
	"net"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const testTimeout = 30 * time.Second

// testServer is one accepted connection.
type testServer struct {
	t         *testing.T
	records   Conn
	encrypted *tls.Conn
	wire      *rawsocket.Conn
}

func newServerConfig() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates, SessionTicketsDisabled: true}
}

// acceptClient calls startClient, which must not block, and performs the handshake.
func acceptClient(t *testing.T, config *tls.Config, startClient func(address string)) *testServer {
	listener := testenv.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	defer listener.Close()
	testenv.RequireNoError(t, listener.SetDeadline(time.Now().Add(testTimeout)))
	startClient(listener.Addr().String())
	s := &testServer{t: t, wire: testenv.Must(rawsocket.Wrap(testenv.Must(listener.Accept())(t)))(t)}
	t.Cleanup(func() { _ = s.wire.Close() })
	testenv.RequireNoError(t, s.wire.SetDeadline(time.Now().Add(testTimeout)))
	s.encrypted = testenv.Must(s.records.Accept(s.wire, config))(t)
	return s
}

func (s *testServer) sendSealed(text string) {
	testenv.Must(s.wire.Write(s.records.AppendRecords(nil, []byte(text))))(s.t)
}

func expectText(t *testing.T, source io.Reader, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	testenv.Must(io.ReadFull(source, actual))(t)
	testenv.RequireEqual(t, "plaintext", string(actual), expected)
}

// testClient reads with crypto/tls, and seals its own records, because crypto/tls never starts a KeyUpdate.
type testClient struct {
	t *testing.T
	*tls.Conn
	keyLog   bytes.Buffer
	secret   trafficSecret
	sequence uint64
}

func connectGoClient(t *testing.T, serverConfig, config *tls.Config) (*testServer, *testClient) {
	c, result := &testClient{t: t}, make(chan error, 1)
	config.InsecureSkipVerify, config.KeyLogWriter = true, &c.keyLog
	s := acceptClient(t, serverConfig, func(address string) {
		c.Conn = tls.Client(testenv.Must(net.Dial("tcp", address))(t), config)
		t.Cleanup(func() { _ = c.NetConn().Close() })
		testenv.RequireNoError(t, c.SetDeadline(time.Now().Add(testTimeout)))
		go func() { result <- c.Handshake() }()
	})
	testenv.RequireNoError(t, <-result)
	for line := range strings.Lines(c.keyLog.String()) {
		if fields := strings.Fields(line); fields[0] == "CLIENT_TRAFFIC_SECRET_0" {
			testenv.Must(hex.Decode(c.secret[:], []byte(fields[2])))(t)
		}
	}
	return s, c
}

func connectSealed(t *testing.T) (*testServer, *testClient) {
	s, c := connectGoClient(t, newServerConfig(), new(tls.Config))
	testenv.RequireEqual(t, "StartSealing", s.records.StartSealing(), true)
	return s, c
}

func (c *testClient) sendRecord(kind contentType, content []byte) {
	key, iv := c.secret.deriveKeys()
	testenv.Must(c.NetConn().Write(sealStandardRecord(key, computeNonce(iv, c.sequence), kind, content)))(c.t)
	c.sequence++
}

// requestKeyUpdate returns once the server has read the request.
func (c *testClient) requestKeyUpdate(s *testServer) {
	c.sendRecord(typeHandshake, []byte{24, 0, 0, 1, 1})
	c.secret.advance()
	c.sequence = 0
	c.sendRecord(typeApplicationData, []byte("updated"))
	expectText(c.t, s.encrypted, "updated")
}

func TestBothWritersShareOneSequenceAcrossKeyUpdates(t *testing.T) {
	if checkFallback(t) {
		return
	}
	s, c := connectSealed(t)
	large := string(createRandomBytes(2*maxContentSize + 1))
	for range 3 {
		s.sendSealed(large)
		expectText(t, c, large)
		testenv.Must(s.encrypted.Write([]byte("library")))(t)
		s.sendSealed("sealer")
		expectText(t, c, "librarysealer")
		secret := s.records.keyLog.secret
		c.requestKeyUpdate(s)
		testenv.RequireEqual(t, "the secret has changed", s.records.keyLog.secret != secret, true)
	}
}

func TestKeyIsReplacedAtItsRecordLimit(t *testing.T) {
	if checkFallback(t) {
		return
	}
	s, _ := connectSealed(t)
	secret := s.records.keyLog.secret
	s.records.sequence = maxRecordsPerKey - 1
	output := s.records.AppendRecords(s.records.AppendRecords(nil, []byte("last")), []byte("first"))
	key, iv := secret.deriveKeys()
	expected := append(sealStandardRecord(key, computeNonce(iv, maxRecordsPerKey-1), typeApplicationData, []byte("last")),
		sealStandardRecord(key, computeNonce(iv, maxRecordsPerKey), typeHandshake, keyUpdateMessage)...)
	secret.advance()
	key, iv = secret.deriveKeys()
	expected = append(expected, sealStandardRecord(key, iv, typeApplicationData, []byte("first"))...)
	testenv.RequireEqual(t, "records", hex.EncodeToString(output), hex.EncodeToString(expected))
}

func TestRequestedKeyUpdateMayFollowOneOfTheSealer(t *testing.T) {
	if checkFallback(t) {
		return
	}
	s, c := connectSealed(t)
	testenv.Must(s.wire.Write(s.records.appendKeyUpdate(nil)))(t)
	c.requestKeyUpdate(s)
	testenv.Must(s.encrypted.Write([]byte("library")))(t)
	s.sendSealed("sealer")
	expectText(t, c, "librarysealer")
}

func TestAlertReachesThePeerAndEndsTheOutput(t *testing.T) {
	if checkFallback(t) {
		return
	}
	s, c := connectSealed(t)
	s.sendSealed("before")
	c.sequence++
	c.sendRecord(typeApplicationData, []byte("wrong nonce"))
	_, err := s.encrypted.Read(make([]byte, 1))
	testenv.RequireErrorContains(t, err, "bad record MAC")
	testenv.RequireEqual(t, "bytes after the alert", len(s.records.AppendRecords(nil, []byte("after"))), 0)
	expectText(t, c, "before")
	_, err = c.Read(make([]byte, 1))
	testenv.RequireErrorContains(t, err, "remote error: tls: bad record MAC")
}

func TestCloseNotifyFollowsSealedRecords(t *testing.T) {
	if checkFallback(t) {
		return
	}
	s, c := connectSealed(t)
	s.sendSealed("last")
	testenv.RequireNoError(t, s.encrypted.CloseWrite())
	testenv.RequireEqual(t, "input", string(testenv.Must(io.ReadAll(c))(t)), "last")
}

func TestRecordThatCannotBeOpenedIsNotSent(t *testing.T) {
	if checkFallback(t) {
		return
	}
	s, c := connectSealed(t)
	s.records.shadowSequence++
	_, err := s.encrypted.Write([]byte("secret"))
	testenv.RequireErrorContains(t, err, errUnexpectedRecord.Error())
	s.sendSealed("after")
	testenv.RequireNoError(t, s.wire.CloseWrite())
	testenv.RequireEqual(t, "bytes on the wire", len(testenv.Must(io.ReadAll(c.NetConn()))(t)), 0)
}

func TestOtherConnectionsStayWithTheStandardLibrary(t *testing.T) {
	for name, connect := range map[string]func(*testing.T, *tls.Config) (*testServer, *testClient){
		"TLS 1.2": func(t *testing.T, config *tls.Config) (*testServer, *testClient) {
			return connectGoClient(t, config, &tls.Config{MaxVersion: tls.VersionTLS12})
		},
		"session tickets": func(t *testing.T, config *tls.Config) (*testServer, *testClient) {
			config.SessionTicketsDisabled = false
			return connectGoClient(t, config, &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(1)})
		},
		"a configuration for the client": func(t *testing.T, config *tls.Config) (*testServer, *testClient) {
			config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return newServerConfig(), nil }
			return connectGoClient(t, config, new(tls.Config))
		},
		"an earlier KeyUpdate": func(t *testing.T, config *tls.Config) (*testServer, *testClient) {
			s, c := connectGoClient(t, config, new(tls.Config))
			c.requestKeyUpdate(s)
			return s, c
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, c := connect(t, newServerConfig())
			requireStandardOutput(t, s, c)
		})
	}
}

func requireStandardOutput(t *testing.T, s *testServer, c *testClient) {
	t.Helper()
	testenv.RequireEqual(t, "StartSealing", s.records.StartSealing(), false)
	testenv.Must(s.encrypted.Write([]byte("library")))(t)
	expectText(t, c, "library")
}

// connectOpenSSL returns the standard input and output of s_client.
func connectOpenSSL(t *testing.T, suite string) (s *testServer, input io.Writer, output *bufio.Scanner) {
	s = acceptClient(t, newServerConfig(), func(address string) {
		// Without -no_ign_eof, -quiet disables the command K.
		command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "openssl"),
			"s_client", "-connect", address, "-ciphersuites", suite, "-quiet", "-no_ign_eof")
		input, output = testenv.Must(command.StdinPipe())(t), bufio.NewScanner(testenv.Must(command.StdoutPipe())(t))
		testenv.RequireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
	})
	return s, input, output
}

func TestOpenSSLOpensRecordsAcrossItsKeyUpdates(t *testing.T) {
	if checkFallback(t) {
		return
	}
	s, input, output := connectOpenSSL(t, "TLS_AES_128_GCM_SHA256")
	testenv.RequireEqual(t, "StartSealing", s.records.StartSealing(), true)
	// Without input from the kernel, a Read then returns after the KeyUpdate.
	s.wire.EnableWriteQueue(1 << 20)
	testenv.Must(s.wire.Detach())(t)
	line := hex.EncodeToString(createRandomBytes(maxContentSize))
	for range 3 {
		secret := s.records.keyLog.secret
		testenv.Must(io.WriteString(input, "K\n"))(t)
		testenv.WaitUntil(t, testTimeout, func() error {
			s.wire.SetReadBudget(maxContentSize)
			if _, err := s.encrypted.Read(make([]byte, 1)); s.records.keyLog.secret == secret {
				return err
			}
			return nil
		})
		s.sendSealed(line + "\n")
		testenv.RequireEqual(t, "OpenSSL prints the line", output.Scan() && output.Text() == line, true)
	}
}

func TestOtherCipherSuitesStayWithTheStandardLibrary(t *testing.T) {
	for _, suite := range []string{"TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"} {
		s, _, output := connectOpenSSL(t, suite)
		testenv.RequireEqual(t, suite+": StartSealing", s.records.StartSealing(), false)
		testenv.Must(s.encrypted.Write([]byte("library\n")))(t)
		testenv.RequireEqual(t, suite+": OpenSSL prints the line", output.Scan() && output.Text() == "library", true)
	}
}
