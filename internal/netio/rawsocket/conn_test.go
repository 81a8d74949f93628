package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	testTimeout = 30 * time.Second
	// testDataSize is several times what the socket buffers of openPair hold.
	testDataSize     = 2 << 20
	socketBufferSize = 128 << 10
)

func openPair(t *testing.T) (local, remote *Conn) {
	listener := Listener{testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)}
	defer listener.Close()
	local = testenv.Must(new(Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))(t).(*Conn)
	remote = testenv.Must(listener.Accept())(t).(*Conn)
	for _, conn := range []*Conn{local, remote} {
		t.Cleanup(func() { _ = conn.Close() })
		tcp := conn.Conn.(*net.TCPConn)
		err := errors.Join(tcp.SetReadBuffer(socketBufferSize), tcp.SetWriteBuffer(socketBufferSize), conn.SetDeadline(time.Now().Add(testTimeout)))
		if err != nil {
			t.Fatal(err)
		}
	}
	return local, remote
}

func generateData() []byte {
	data := make([]byte, testDataSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func writeInParts(conn *Conn, data []byte) error {
	for part := range slices.Chunk(data, 10000) {
		if _, err := conn.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func expectStream(t *testing.T, source io.Reader, expected []byte) {
	if actual, err := io.ReadAll(source); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes with error %v; expected the %d bytes written", len(actual), err, len(expected))
	}
}

func TestBlockingWriteWaitsForTheReader(t *testing.T) {
	local, remote := openPair(t)
	data := generateData()
	go func() {
		_, _ = local.Write(data)
		_ = local.CloseWrite()
	}()
	expectStream(t, remote, data)
}

func TestBlockingCallsObeyDeadlines(t *testing.T) {
	local, _ := openPair(t)
	_ = local.SetDeadline(time.Now().Add(50 * time.Millisecond))
	_, writeError := local.Write(generateData())
	_, readError := local.Read(make([]byte, 1))
	if !errors.Is(writeError, os.ErrDeadlineExceeded) || !errors.Is(readError, os.ErrDeadlineExceeded) {
		t.Errorf("Write returned %v and Read %v; expected timeouts", writeError, readError)
	}
}

func TestQueuedOutputArrivesInOrderAfterClose(t *testing.T) {
	local, remote := openPair(t)
	data := generateData()
	local.EnableWriteQueue(testDataSize)
	if err := errors.Join(writeInParts(local, data), local.SetWriteDeadline(time.Now()), local.Close()); err != nil {
		t.Fatal(err)
	}
	expectStream(t, remote, data)
}

func TestWriteFailsAboveTheQueueLimit(t *testing.T) {
	local, _ := openPair(t)
	local.EnableWriteQueue(testDataSize / 8)
	if err := writeInParts(local, generateData()); !errors.Is(err, ErrQueueFull) {
		t.Errorf("Write returned %v; expected ErrQueueFull", err)
	}
}

func TestCloseAbandonsTheQueueOfAStalledPeer(t *testing.T) {
	local, _ := openPair(t)
	local.EnableWriteQueue(testDataSize)
	if err := errors.Join(writeInParts(local, generateData()), local.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := local.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read returned %v; expected net.ErrClosed after flushTimeout", err)
	}
}

func TestDetachedConnectionWritesItsQueueWithLaterWrites(t *testing.T) {
	local, remote := openPair(t)
	data := generateData()
	local.EnableWriteQueue(testDataSize)
	testenv.Must(local.Detach())(t)
	if err := writeInParts(local, data); err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		expectStream(t, io.LimitReader(remote, testDataSize), data)
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
			_, _ = local.Write([]byte{0})
		}
	}
}

func TestDetachedReadStopsAtItsBudget(t *testing.T) {
	local, remote := openPair(t)
	testenv.Must(remote.Write([]byte("abcdef")))(t)
	testenv.Must(local.Read(make([]byte, 1)))(t) // waits for the segment
	local.EnableWriteQueue(1)
	testenv.Must(local.Detach())(t)
	for _, expected := range []string{"bcd", "ef", ""} {
		local.SetReadBudget(3)
		if actual, err := io.ReadAll(local); string(actual) != expected || !errors.Is(err, ErrWouldBlock) {
			t.Errorf("read %q with error %v; expected %q and ErrWouldBlock", actual, err, expected)
		}
	}
}
