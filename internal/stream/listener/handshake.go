package listener

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/stream/socket"
	"tuvalo.example/spectator/protocol"
)

const (
	// handshakeTimeout runs from accept to Subscribe. It allows three round trips
	// through a link with a 2 s queue, and a retransmission.
	handshakeTimeout = 10 * time.Second
	// MaxHandshakeBytes bounds the upgrade request, cookies included, plus Subscribe.
	MaxHandshakeBytes = 32 << 10
	// handshakeReadSize holds a usual Subscribe message.
	handshakeReadSize = 1024
	// CloseTimeout is how long a client has to read a final Error before the reset.
	CloseTimeout = time.Second
)

// handshake takes one connection from accept to a Session. Its goroutine owns it.
type handshake struct {
	server *Server
	config *Config
	socket *socket.Socket
	// session is nil until Config.Subscribe has admitted the client.
	session Session
	// upgradeTime precedes the write of the WebSocket handshake's response.
	upgradeTime time.Duration
	// subscribe is nil unless the WebSocket handshake has carried it.
	subscribe *protocol.Subscribe
	// output holds the messages that answer Subscribe.
	output []byte
	// LimitedReader and Writer carry plaintext.
	io.LimitedReader
	io.Writer
}

func (s *Server) runHandshake(connection *net.TCPConn, config *Config) {
	growStack()
	h := &handshake{server: s, config: config}
	err := h.negotiate(connection)
	if err != nil && h.socket != nil {
		h.socket.StopAckFilter()
	}
	if errors.Is(err, errHandedOver) {
		return
	}
	if err != nil && !errors.Is(err, admission.ErrReset) {
		// A reset could overtake the response, so the client closes first.
		_ = connection.CloseWrite()
		_ = connection.SetDeadline(time.Now().Add(CloseTimeout))
		_, _ = io.CopyN(io.Discard, connection, MaxHandshakeBytes)
	}
	if !s.handshakes.Remove(connection) && err == nil {
		err = net.ErrClosed
	}
	if err == nil {
		err = h.session.Start()
	}
	s.countHandshake(err)
	if err != nil {
		s.environment.Logger.Debug("subscriber not accepted", "address", connection.RemoteAddr(), "error", err)
		_ = connection.Close()
		if h.session != nil {
			h.session.Abort()
		}
	}
}

// growStack gives its goroutine the 16 KiB that a TLS handshake needs. The runtime would otherwise copy the
// stack several times, when it is deep. See journal/decisions/tls-handshakes.md.
//
//go:noinline
func growStack() {
	var frame [12 << 10]byte
	runtime.KeepAlive(&frame)
}

func (s *Server) countHandshake(err error) {
	_, refused := errors.AsType[*protocol.Error](err)
	_, rejected := errors.AsType[*ws.ConnectionRejectedError](err)
	switch {
	case err == nil || errors.Is(err, errSentElsewhere):
		s.acceptedCount.Add(1)
	case refused || rejected || errors.Is(err, admission.ErrReset):
		s.refusedCount.Add(1)
	default:
		s.failedCount.Add(1)
	}
}

// AcceptUpgraded continues the handshake of a model's connection, whose WebSocket upgrade was answered at upgradeTime.
// Its first message has arrived, or is subscribe. It sends Accept or the refusal, and does not start the session.
func (s *Server) AcceptUpgraded(model *socket.Socket, config *Config, upgradeTime time.Duration, subscribe *protocol.Subscribe) (Session, error) {
	h := &handshake{server: s, config: config, socket: model, upgradeTime: upgradeTime, subscribe: subscribe, Writer: model.Plaintext}
	h.R, h.N = model.Plaintext, MaxHandshakeBytes
	err := h.answerSubscribe()
	return h.session, err
}

// negotiate returns nil once it has sent Accept.
func (h *handshake) negotiate(connection *net.TCPConn) (err error) {
	if h.socket, err = socket.New(h.server.environment.ReadClock(), connection, h.config.Socket); err != nil {
		return err
	}
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout)) // fails only if the next read does
	if h.config.TLS != nil {
		if err := h.socket.AcceptTLS(h.config.TLS); err != nil {
			return err
		}
		h.server.keyExchangeCount.Add(1)
	}
	h.R, h.N, h.Writer = h.socket.Plaintext, MaxHandshakeBytes, h.socket.Plaintext
	if err := h.handOverHTTP(connection); err != nil {
		return err
	}
	if h.config.IsPublic {
		h.socket.PrepareForViewer()
	}
	if err := h.upgradeToWebSocket(); err != nil {
		return err
	}
	return h.answerSubscribe()
}

func (h *handshake) upgradeToWebSocket() error {
	var path, host, origin, subprotocol string
	var offerError error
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
		ProtocolCustom: func(header []byte) (string, bool) {
			subprotocol, offerError = h.selectSubprotocol(string(header))
			return subprotocol, true
		},
		OnBeforeUpgrade: func() (ws.HandshakeHeader, error) {
			h.upgradeTime = h.server.environment.ReadClock()
			return nil, toRejection(cmp.Or(offerError, h.checkRequest(path, host, origin, subprotocol != "")))
		},
	}
	_, err := upgrader.Upgrade(h)
	if err != nil && h.N == 0 {
		_, _ = io.WriteString(h, "HTTP/1.1 431 Request Header Fields Too Large\r\nContent-Length: 0\r\n\r\n")
	}
	return err
}

// selectSubprotocol returns "" if a Sec-WebSocket-Protocol header offers none that this listener speaks.
func (h *handshake) selectSubprotocol(header string) (name string, err error) {
	if h.subscribe, err = protocol.ParseJoinSubprotocols(header); h.subscribe != nil || err != nil {
		return protocol.JoinSubprotocol, err
	}
	if slices.Contains(strings.Fields(strings.ReplaceAll(header, ",", " ")), protocol.Subprotocol) {
		name = protocol.Subprotocol
	}
	return name, nil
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

// answerSubscribe sends Accept, or tells the client why it failed.
func (h *handshake) answerSubscribe() error {
	err := h.acceptSubscription()
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		h.output = wsframe.AppendRefusal(h.output, refusal)
	}
	if err != nil && h.output != nil {
		_ = h.socket.Wire.SetDeadline(time.Now().Add(CloseTimeout))
		_, _ = h.Write(h.output) // the connection is closed either way
	}
	return err
}

// acceptSubscription returns a *protocol.Error if the client should be told why it failed.
func (h *handshake) acceptSubscription() (err error) {
	request := &Request{Socket: h.socket, Decoder: wsframe.NewDecoder(ws.StateServerSide, h.config.MaxMessageSize)}
	if request.Subscribe, request.IsEarly = h.subscribe, h.subscribe != nil; !request.IsEarly {
		if request.Subscribe, err = h.readSubscribe(&request.Decoder); err != nil {
			return err
		}
		request.RoundTrip = h.server.environment.ReadClock() - h.upgradeTime
	}
	if request.Ticket != nil {
		if err := h.answerTicketRequest(request.Subscribe); err != nil {
			return err
		}
	}
	now := h.server.environment.ReadClock()
	accept := &protocol.Accept{
		Node: h.server.environment.NodeID, ClientTime: request.ClientTime, ServerTime: protocol.ToMicroseconds(now),
	}
	if h.session, err = h.config.Subscribe(request, accept); err != nil {
		return protocol.AsError(err)
	}
	output := wsframe.AppendMessage(h.output, accept)
	h.output = nil
	if _, err := h.Write(output); err != nil {
		return err
	}
	return h.socket.Wire.SetDeadline(time.Time{})
}

// readSubscribe leaves any later input in decoder.
func (h *handshake) readSubscribe(decoder *wsframe.Decoder) (*protocol.Subscribe, error) {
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
				"no Subscribe message within the first %d bytes", MaxHandshakeBytes)
		case err != nil:
			return nil, err
		case opCode == ws.OpBinary:
			return protocol.ParseSubscribe(payload)
		case opCode == ws.OpPing:
			h.socket.WritePlaintext(wsframe.AppendFrame(nil, ws.OpPong, payload))
		case opCode == ws.OpClose:
			h.socket.WritePlaintext(wsframe.AppendClose(nil, ws.StatusNormalClosure))
			return nil, io.EOF
		}
	}
}
