package fanout

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

const (
	// handshakeTimeout runs from accept to Subscribe. It allows three round trips
	// through a link with a 2 s queue, and a retransmission.
	handshakeTimeout = 10 * time.Second
	// maxHandshakeBytes bounds the upgrade request, cookies included, plus Subscribe.
	maxHandshakeBytes = 32 << 10
	// handshakeReadSize holds a usual Subscribe message.
	handshakeReadSize = 1024
	// closeTimeout is how long a client has to read a final Error before the reset.
	closeTimeout = time.Second
)

// handshake takes one connection from accept to a session. Its goroutine owns it.
type handshake struct {
	engine  *Engine
	config  *ListenerConfig
	session *session
	// upgradeTime precedes the write of the WebSocket handshake's response.
	upgradeTime time.Duration
	// LimitedReader and Writer carry plaintext.
	io.LimitedReader
	io.Writer
}

func (e *Engine) runHandshake(connection *net.TCPConn, config *ListenerConfig) {
	s := newSession(e, config.Kind, connection)
	h := &handshake{engine: e, config: config, session: s}
	err := h.negotiate(connection)
	if errors.Is(err, errHandedOver) {
		return
	}
	if err != nil && !errors.Is(err, admission.ErrReset) {
		// A reset could overtake the response, so the client closes first.
		_ = connection.CloseWrite()
		_ = connection.SetDeadline(time.Now().Add(closeTimeout))
		_, _ = io.CopyN(io.Discard, connection, maxHandshakeBytes)
	}
	if !e.handshakes.Remove(connection) && err == nil {
		err = net.ErrClosed
	}
	if err == nil {
		err = e.pool.addSession(s)
	}
	e.counters.countHandshake(err)
	if err != nil {
		e.logger.Debug("subscriber not accepted", "address", connection.RemoteAddr(), "error", err)
		s.closeSocket(closedByPeer)
		if s.stream != nil {
			s.finish()
		}
	}
}

// negotiate returns nil once it has sent Accept.
func (h *handshake) negotiate(connection *net.TCPConn) error {
	socket := &h.session.socket
	if err := socket.configure(h.session.getLimits().maxUnsentBytes); err != nil {
		return err
	}
	if h.session.adaptsCongestionControl() {
		// An eviction may close the connection at any time.
		_ = controlDescriptor(socket.raw, func(int) error {
			socket.selectInitialAlgorithm(h.engine.readClock())
			return nil
		})
	}
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // fails only if the next read does
	if h.config.TLS != nil {
		encrypted := tls.Server(socket.raw, h.config.TLS)
		if err := encrypted.Handshake(); err != nil {
			return err
		}
		socket.plaintext = encrypted
		h.engine.counters.keyExchanges.Add(1)
	}
	h.R, h.N, h.Writer = socket.plaintext, maxHandshakeBytes, socket.plaintext
	if err := h.handOverHTTP(connection); err != nil {
		return err
	}
	if err := h.upgradeToWebSocket(); err != nil {
		return err
	}
	err := h.acceptSubscription()
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		_ = socket.SetDeadline(time.Now().Add(closeTimeout))
		_, _ = h.Write(wsframe.AppendRefusal(nil, refusal)) // the connection is closed either way
	}
	return err
}

func (h *handshake) upgradeToWebSocket() error {
	var path, host, origin string
	var versionOffered bool
	upgrader := ws.Upgrader{
		// A browser learns from the refusal of a plain request that the relay is up.
		Header: ws.HandshakeHeaderString("Access-Control-Allow-Origin: *\r\n"),
		OnRequest: func(uri []byte) error {
			uri, _, _ = bytes.Cut(uri, []byte("?"))
			path = string(uri)
			return nil
		},
		OnHost: func(value []byte) error {
			host = string(value)
			return nil
		},
		OnHeader: func(key, value []byte) error {
			if bytes.EqualFold(key, []byte("Origin")) {
				origin = string(value)
			}
			return nil
		},
		Protocol: func(name []byte) bool {
			versionOffered = string(name) == protocol.Subprotocol
			return versionOffered
		},
		OnBeforeUpgrade: func() (ws.HandshakeHeader, error) {
			h.upgradeTime = h.engine.readClock()
			return nil, toRejection(h.checkRequest(path, host, origin, versionOffered))
		},
	}
	_, err := upgrader.Upgrade(h)
	if err != nil && h.N == 0 {
		_, _ = io.WriteString(h, "HTTP/1.1 431 Request Header Fields Too Large\r\nContent-Length: 0\r\n\r\n")
	}
	return err
}

func (h *handshake) checkRequest(path, host, origin string, versionOffered bool) error {
	switch {
	case path != protocol.SubscribePath:
		return protocol.Errorf(protocol.CodeBadRequest, "the path is %.80q; this listener serves only %s", path, protocol.SubscribePath)
	case !versionOffered:
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "the WebSocket subprotocol must be %s", protocol.Subprotocol)
	}
	return h.config.CheckRequest(host, origin)
}

// toRejection converts err, which may be nil, to an HTTP response with a JSON body.
func toRejection(err error) error {
	if err == nil {
		return nil
	}
	refusal := protocol.AsError(err)
	body, _ := json.Marshal(refusal) // two strings always encode
	return ws.RejectConnectionError(ws.RejectionStatus(refusal.HTTPStatus()), ws.RejectionReason(string(body)))
}

// acceptSubscription returns a *protocol.Error if the client should be told why it failed.
func (h *handshake) acceptSubscription() error {
	subscribe, err := h.readSubscribe()
	if err != nil {
		return err
	}
	s, roundTrip := h.session, h.engine.readClock()-h.upgradeTime
	accept := &protocol.Accept{
		Node: h.engine.nodeID, ClientTime: subscribe.ClientTime, ServerTime: protocol.ToMicroseconds(h.engine.readClock()),
		AckIntervalMillis: int(scheduler.InitialAckInterval.Milliseconds()),
	}
	if err := h.startSession(subscribe, accept, roundTrip); err != nil {
		return protocol.AsError(err)
	}
	s.ready = rawsocket.Readable // the handshake may have buffered input
	accept.State, accept.Standby = s.sentState, s.standby != nil
	if _, err := h.Write(wsframe.AppendMessage(nil, accept)); err != nil {
		return err
	}
	return s.socket.SetDeadline(time.Time{})
}

func (h *handshake) startSession(subscribe *protocol.Subscribe, accept *protocol.Accept, roundTrip time.Duration) error {
	if h.engine.isDraining() {
		return protocol.Errorf(protocol.CodeUnavailable, "node %s is draining", h.engine.nodeID)
	}
	if authorize := h.config.Authorize; authorize != nil {
		var err error
		if h.session.subject, err = authorize(subscribe); err != nil {
			return err
		}
		if subscribe.Standby && subscribe.Paused {
			return h.session.startStandby(h.engine.readClock(), &standby{subscribe: subscribe, listener: h.config, handshakeRoundTrip: roundTrip})
		}
	}
	return h.session.subscribe(h.engine.readClock(), h.config, subscribe, accept, roundTrip)
}

// readSubscribe leaves any later input in the session's decoder.
func (h *handshake) readSubscribe() (*protocol.Subscribe, error) {
	decoder := &h.session.decoder
	defer decoder.RetainInput()
	buffer := make([]byte, handshakeReadSize)
	for {
		opCode, payload, err := decoder.ReadFrame(h, buffer)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, protocol.Errorf(protocol.CodeUnavailable,
				"no Subscribe message within the handshake timeout of %v", handshakeTimeout)
		case errors.Is(err, io.EOF) && h.N == 0:
			return nil, protocol.Errorf(protocol.CodeBadRequest,
				"no Subscribe message within the first %d bytes", maxHandshakeBytes)
		case err != nil:
			return nil, err
		case opCode == ws.OpBinary:
			return parseSubscribe(payload)
		case opCode == ws.OpPing:
			h.session.socket.writePlaintext(wsframe.AppendFrame(nil, ws.OpPong, payload))
		case opCode == ws.OpClose:
			h.session.socket.writePlaintext(wsframe.AppendClose(nil, ws.StatusNormalClosure))
			return nil, io.EOF
		}
	}
}

func parseSubscribe(data []byte) (*protocol.Subscribe, error) {
	if messageType := protocol.GetType(data); messageType != protocol.TypeSubscribe {
		return nil, protocol.Errorf(protocol.CodeBadRequest,
			"the first message has type %d; expected Subscribe (%d)", messageType, protocol.TypeSubscribe)
	}
	message, err := protocol.Parse(data)
	if err != nil {
		return nil, err
	}
	subscribe := message.(*protocol.Subscribe)
	return subscribe, protocol.ValidateMatchID(subscribe.Match)
}
