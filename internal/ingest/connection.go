package ingest

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/ingest/rtmp"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/protocol"
)

const (
	// handshakeTimeout runs from accept to the publish command, which takes up to six round trips.
	handshakeTimeout = 10 * time.Second
	// videoTimeout is how long the node waits for a video message. A new connection need not wait for it.
	videoTimeout = 10 * time.Second
	// writeTimeout applies to the few bytes that a client is sent, so it expires only if the client never reads.
	writeTimeout = 5 * time.Second
	// closeTimeout is how long a client has to read a refusal before the reset.
	closeTimeout = 3 * time.Second
)

// connection is one encoder's socket. One goroutine at a time reads it.
type connection struct {
	*rtmp.Conn
	socket *net.TCPConn
	// videoWait is the time spent reading since the latest video message.
	videoWait time.Duration
	isStopped atomic.Bool
	// hasEnded is true once no further packet is read.
	hasEnded atomic.Bool
}

// peekedSocket has lost bytes to a read, which Reader yields again.
type peekedSocket struct {
	net.Conn
	io.Reader
}

func (s peekedSocket) Read(buffer []byte) (int, error) { return s.Reader.Read(buffer) }

func (s peekedSocket) Write(data []byte) (int, error) {
	_ = s.SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if the write does
	return s.Conn.Write(data)
}

// serveConnection returns once the connection is closed, and its frames are saved or given up.
func (s *server) serveConnection(ctx context.Context, socket *net.TCPConn) {
	defer socket.Close()
	defer s.pending.Remove(socket)
	logger := s.Logger.With("address", socket.RemoteAddr().String())
	timeout := time.AfterFunc(handshakeTimeout, func() { _ = socket.Close() })
	defer timeout.Stop()
	c, isEncrypted, err := s.openConnection(socket)
	if err != nil {
		logger.Debug("RTMP handshake failed", "error", err)
		return
	}
	if !isEncrypted { // before the client has sent its stream key
		err = s.config.checkPlaintext(s.Security.HasCredentials(), getIP(socket.LocalAddr()), getIP(socket.RemoteAddr()))
	}
	var request rtmp.Request
	if err == nil {
		request, err = c.ReadRequest()
	}
	if err == nil {
		timeout.Stop()
		err = s.serveStream(ctx, c, request, logger)
	} else if _, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal {
		level := slog.LevelDebug
		if request.Application != "" { // it has sent connect, so it is an encoder and no health check
			level = slog.LevelWarn
		}
		logger.Log(ctx, level, "RTMP client did not publish", "error", err)
		return
	}
	if err != nil {
		s.refusals.WithLabelValues(string(protocol.AsError(err).Code)).Inc()
		logger.Warn("refused an RTMP stream", "error", err)
		c.sendRefusal(err)
	}
}

func getIP(address net.Addr) net.IP {
	if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP {
		return tcpAddress.IP
	}
	return nil
}

// openConnection tells RTMP from RTMPS by the first byte.
func (s *server) openConnection(socket *net.TCPConn) (c *connection, isEncrypted bool, err error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(socket, first); err != nil {
		return nil, false, err
	}
	var plaintext net.Conn = peekedSocket{socket, io.MultiReader(bytes.NewReader(first), socket)}
	if isEncrypted = first[0] != rtmp.Version && s.serverTLS != nil; isEncrypted {
		plaintext = tls.Server(plaintext, s.serverTLS)
	}
	c = &connection{socket: socket}
	c.Conn, err = rtmp.Accept(plaintext)
	return c, isEncrypted, err
}

// sendRefusal lets the client close first, because a reset could overtake the message.
func (c *connection) sendRefusal(cause error) {
	defer time.AfterFunc(closeTimeout, func() { _ = c.socket.Close() }).Stop()
	if c.RefuseStream(cause.Error()) == nil && c.socket.SetReadDeadline(time.Time{}) == nil {
		_, _ = io.Copy(io.Discard, c.socket) // any outcome ends the connection
	}
}

// stopReading makes readPackets return at its next tag.
func (c *connection) stopReading() { c.isStopped.Store(true) }

// readPackets is a container.Demuxer.
func (c *connection) readPackets(options container.Options, handle func(container.Packet) error) error {
	defer c.hasEnded.Store(true)
	return container.ReadFLVTags(c.readTag, options, handle)
}

// readTag counts only its own time towards videoTimeout, because a full queue delays the next call.
func (c *connection) readTag() (container.FLVTag, error) {
	startTime := time.Now()
	if c.isStopped.Load() || c.socket.SetReadDeadline(startTime.Add(videoTimeout-c.videoWait)) != nil {
		return container.FLVTag{}, io.EOF
	}
	tag, err := c.ReadTag()
	if c.videoWait += time.Since(startTime); tag.IsVideo {
		c.videoWait = 0
	}
	switch _, isRefusal := errors.AsType[*protocol.Error](err); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = protocol.Errorf(protocol.CodeUnavailable, "no video has arrived for %v", videoTimeout)
	case err != nil && !isRefusal: // an encoder that exits often resets its connection
		err = io.EOF
	}
	return tag, err
}
