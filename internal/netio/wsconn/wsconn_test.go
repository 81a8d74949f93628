package wsconn

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const testTimeout = 30 * time.Second

// fixture is a server with one Loop.
type fixture struct {
	*testing.T
	loop      *Loop
	url       string
	clientTLS *tls.Config
	accepted  chan *Conn
}

func runWithAndWithoutTLS(t *testing.T, test func(f *fixture)) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", usesTLS), func(t *testing.T) {
			f := &fixture{T: t, loop: testenv.Must(NewLoop())(t), accepted: make(chan *Conn, 1)}
			defer f.loop.Close()
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				conn, err := Upgrade(writer, request)
				if err != nil {
					t.Error(err)
				}
				f.accepted <- conn
			}))
			defer server.Close()
			if server.Listener = (rawsocket.Listener{Listener: server.Listener}); usesTLS {
				server.StartTLS()
				f.clientTLS = server.Client().Transport.(*http.Transport).TLSClientConfig
			} else {
				server.Start()
			}
			f.url = "ws" + strings.TrimPrefix(server.URL, "http")
			test(f)
		})
	}
}

func (f *fixture) openConnection() (client, server *Conn) {
	client = testenv.Must(Dial(f.Context(), f.url, f.clientTLS))(f.T)
	server = <-f.accepted
	for _, conn := range []*Conn{client, server} {
		f.Cleanup(conn.Close)
		if err := conn.SetReadDeadline(time.Now().Add(testTimeout)); err != nil {
			f.Fatal(err)
		}
	}
	return client, server
}

// startServing returns a function that waits for the result of Serve.
func (f *fixture) startServing(server *Conn, idleTimeout time.Duration, handle MessageHandler) (waitForResult func() error) {
	result := make(chan error, 1)
	go func() { result <- f.loop.Serve(server, idleTimeout, handle) }()
	return func() error {
		select {
		case err := <-result:
			return err
		case <-time.After(testTimeout):
			f.Fatalf("Serve did not return within %v", testTimeout)
			return nil
		}
	}
}

func (f *fixture) startEcho(server *Conn) (waitForResult func() error) {
	return f.startServing(server, time.Hour, func(message []byte) error {
		server.SendBytes(message)
		return nil
	})
}

func (f *fixture) expectMessage(conn *Conn, expected []byte) {
	f.Helper()
	if actual, err := conn.ReadMessage(); err != nil || !bytes.Equal(actual, expected) {
		f.Errorf("ReadMessage returned %d bytes %.20q and error %v; expected %d bytes %.20q", len(actual), actual, err, len(expected), expected)
	}
}

func TestConnectionsKeepTheirOwnMessagesInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		var clients sync.WaitGroup
		for index := range byte(40) {
			client, server := f.openConnection()
			f.startEcho(server)
			clients.Go(func() {
				source := rand.NewChaCha8([32]byte{index})
				for range 5 {
					messages := make([][]byte, 10)
					for index := range messages {
						messages[index] = make([]byte, min(source.Uint64()%20000, protocol.MaxMessageSize))
						_, _ = source.Read(messages[index])
						client.SendBytes(messages[index])
					}
					for _, message := range messages {
						f.expectMessage(client, message)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestServeHandlesInputThatWasAlreadyRead(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		client, server := f.openConnection()
		var output bytes.Buffer
		client.encodeFrame(&output, ws.OpBinary, []byte("first"))
		client.encodeFrame(&output, ws.OpBinary, []byte("second"))
		client.flushOutput(&output)
		f.expectMessage(server, []byte("first"))
		f.startEcho(server)
		f.expectMessage(client, []byte("second"))
	})
}

func TestIdleLoopWakesForEachByteOfAFragmentedMessage(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		client, server := f.openConnection()
		f.startEcho(server)
		for _, frame := range []ws.Frame{
			ws.NewFrame(ws.OpBinary, false, []byte("frag")), ws.NewPingFrame([]byte("ping")), ws.NewFrame(ws.OpContinuation, true, []byte("ments")),
		} {
			for part := range slices.Chunk(ws.MustCompileFrame(ws.MaskFrame(frame)), 1) {
				time.Sleep(5 * time.Millisecond)
				testenv.Must(client.stream.Write(part))(f.T)
			}
		}
		expected := ws.MustCompileFrame(ws.NewPongFrame([]byte("ping")))
		if actual, err := io.ReadAll(io.LimitReader(client.stream, int64(len(expected)))); !bytes.Equal(actual, expected) {
			f.Errorf("read %q with error %v; expected the pong %q", actual, err, expected)
		}
		f.expectMessage(client, []byte("fragments"))
		time.Sleep(20 * time.Millisecond)
		server.SendBytes([]byte("unprompted"))
		f.expectMessage(client, []byte("unprompted"))
	})
}

func TestMessagesBeforeTheClientsCloseAreHandled(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		const messageCount = 40 // several read budgets
		client, server := f.openConnection()
		for range messageCount {
			client.SendBytes(make([]byte, protocol.MaxMessageSize))
		}
		client.Close()
		handledCount := 0
		err := f.startServing(server, time.Hour, func([]byte) error { handledCount++; return nil })()
		if !errors.Is(err, io.EOF) || handledCount != messageCount {
			f.Errorf("Serve returned %v after %d messages; expected io.EOF after %d", err, handledCount, messageCount)
		}
	})
}

func TestLastMessageArrivesHoweverServeEnds(t *testing.T) {
	errRefused := errors.New("refused")
	runWithAndWithoutTLS(t, func(f *fixture) {
		for _, expected := range []error{errRefused, os.ErrDeadlineExceeded, net.ErrClosed} {
			client, server := f.openConnection()
			client.SendBytes([]byte("request"))
			actual := f.startServing(server, 300*time.Millisecond, func([]byte) error {
				if errors.Is(expected, net.ErrClosed) {
					server.SendBytes([]byte("last"))
					server.Close()
				} else if errors.Is(expected, errRefused) {
					return errRefused
				}
				return nil
			})()
			if !errors.Is(actual, expected) {
				f.Errorf("Serve returned %v; expected %v", actual, expected)
			}
			server.SendBytes([]byte("last"))
			server.Close()
			f.expectMessage(client, []byte("last"))
			if _, err := client.ReadMessage(); !errors.Is(err, io.EOF) {
				f.Errorf("after %v, ReadMessage returned %v; expected io.EOF", expected, err)
			}
		}
	})
}

func TestMessagesExtendTheIdleTimeout(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		const idleTimeout = time.Second
		client, server := f.openConnection()
		waitForResult := f.startServing(server, idleTimeout, func([]byte) error { return nil })
		for range 12 {
			time.Sleep(idleTimeout / 10)
			client.SendBytes([]byte("heartbeat"))
		}
		client.Close()
		if err := waitForResult(); !errors.Is(err, io.EOF) {
			f.Errorf("Serve returned %v; expected io.EOF", err)
		}
	})
}

func TestOversizedMessageIsRefused(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		client, server := f.openConnection()
		client.SendBytes(make([]byte, protocol.MaxMessageSize+1))
		if err := f.startEcho(server)(); protocol.AsError(err).Code != protocol.CodeBadRequest {
			f.Errorf("Serve returned %v; expected code %s", err, protocol.CodeBadRequest)
		}
	})
}

func TestPeerThatDoesNotReadIsDisconnectedAndBlocksNoOther(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		stalledClient, stalledServer := f.openConnection()
		client, server := f.openConnection()
		waitForResult := f.startEcho(stalledServer)
		f.startEcho(server)
		for range 100 { // 16 MB in all, more than the socket buffers hold
			for range 10 {
				stalledClient.SendBytes(make([]byte, protocol.MaxMessageSize))
			}
			client.SendBytes([]byte("request"))
			f.expectMessage(client, []byte("request"))
		}
		if err := waitForResult(); !errors.Is(err, net.ErrClosed) {
			f.Errorf("Serve returned %v; expected net.ErrClosed", err)
		}
	})
}

func TestServerLimitsFramesThatCompleteNoMessage(t *testing.T) {
	for opCode, burst := range map[ws.OpCode]int{ws.OpPing: maxControlBurst, ws.OpPong: maxControlBurst, ws.OpContinuation: maxFragmentBurst} {
		runWithAndWithoutTLS(t, func(f *fixture) {
			client, server := f.openConnection()
			waitForResult := f.startEcho(server)
			encodeFrame := func(opCode ws.OpCode, isFinal bool, payload string) []byte {
				return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(opCode, isFinal, []byte(payload))))
			}
			sendWithinMessage := func(frameCount int) {
				frames := bytes.Repeat(encodeFrame(opCode, opCode.IsControl(), ""), frameCount)
				_, _ = client.stream.Write(slices.Concat(encodeFrame(ws.OpBinary, false, "a"), frames, encodeFrame(ws.OpContinuation, true, "b")))
			}
			sendWithinMessage(burst - 1)
			f.expectMessage(client, []byte("ab"))
			sendWithinMessage(10 * burst)
			testenv.RequireCode(f.T, waitForResult(), protocol.CodeRateLimited)
		})
	}
}
