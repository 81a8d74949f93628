// Package httpapi holds the conventions of the HTTP APIs: JSON bodies, bearer
// tokens, and a protocol.Error as the body of every error response.
package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	maxErrorBodySize = 16 << 10
	// maxResponseSize exceeds the status of a cluster ten times the target size.
	maxResponseSize = 64 << 20

	connectTimeout = 5 * time.Second
	// clientIdleTimeout is shorter than the servers', so that a request does not
	// race with the server's close.
	clientIdleTimeout         = 30 * time.Second
	maxIdleConnectionsPerHost = 16
)

// WriteJSON sends body with the status code.
func WriteJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the client has disconnected
}

// WriteError sends err as a protocol.Error with the matching status code.
func WriteError(w http.ResponseWriter, err error) {
	protocolError := protocol.AsError(err)
	if protocolError.Code == protocol.CodeUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	WriteJSON(w, protocolError.HTTPStatus(), protocolError)
}

// GuardHandler returns a handler that answers with the error of check, or calls next if there is none.
func GuardHandler(next http.Handler, check func(*http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if err := check(request); err != nil {
			WriteError(w, err)
			return
		}
		next.ServeHTTP(w, request)
	})
}

// ReadJSON decodes a request body of at most maxSize bytes into body. Its error
// has CodeBadRequest.
func ReadJSON(request *http.Request, maxSize int64, body any) error {
	if err := json.NewDecoder(http.MaxBytesReader(nil, request.Body, maxSize)).Decode(body); err != nil {
		return protocol.Errorf(protocol.CodeBadRequest, "request body must be JSON of at most %d bytes: %v", maxSize, err)
	}
	return nil
}

// ReadError returns nil for a 2xx response. Otherwise it reads the body, without
// closing it, and returns a *protocol.Error.
func ReadError(response *http.Response) error {
	if response.StatusCode/100 == 2 {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize)) // a truncated body is still reported
	var protocolError protocol.Error
	if json.Unmarshal(body, &protocolError) == nil && protocolError.Code.IsKnown() {
		return &protocolError
	}
	code := protocol.CodeBadRequest
	if status := response.StatusCode; status >= http.StatusInternalServerError ||
		status == http.StatusTooManyRequests || status == http.StatusRequestTimeout {
		code = protocol.CodeUnavailable
	}
	return foreignError{protocol.Errorf(code, "HTTP status %d with body %.200q", response.StatusCode, bytes.TrimSpace(body))}
}

// foreignError is a response that is no protocol.Error, such as a proxy's. It says nothing about other servers.
type foreignError struct{ error }

func (e foreignError) Unwrap() error { return e.error }

func isForeign(err error) bool {
	_, isForeign := errors.AsType[foreignError](err)
	return isForeign
}

// BearerToken returns the token in the Authorization header, or "".
func BearerToken(request *http.Request) string {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// NewClient returns a client for requests to nodes. It ignores proxy settings,
// and leaves the overall timeout to the request's context. tlsConfig may be nil.
func NewClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:         dialNode,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: connectTimeout,
		IdleConnTimeout:     clientIdleTimeout,
		MaxIdleConnsPerHost: maxIdleConnectionsPerHost,
	}}
}

// NewResettingClient is NewClient with connections whose Close discards unacknowledged data. Otherwise the
// kernel would deliver an abandoned request once a partition heals.
func NewResettingClient(tlsConfig *tls.Config) *http.Client {
	client := NewClient(tlsConfig)
	transport := client.Transport.(*http.Transport)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if socket, isTCP := connection.(*net.TCPConn); isTCP {
			_ = socket.SetLinger(0) // fails only if the connection has already ended
		}
		return connection, err
	}
	return client
}

// CallJSON sends in as the request body and decodes the response into out. Either
// may be nil. An error response is returned as a *protocol.Error.
func CallJSON(ctx context.Context, client *http.Client, method, url string, in, out any) error {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return fmt.Errorf("encode the request to %s: %w", url, err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &body)
	if err != nil {
		return err
	}
	if in != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	return ReadResponse(response, out)
}

// ReadResponse decodes a JSON response into out, which may be nil, and closes it.
// An error response is returned as a *protocol.Error.
func ReadResponse(response *http.Response, out any) error {
	defer response.Body.Close()
	if err := ReadError(response); err != nil {
		return err
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseSize))
	if err == nil && out != nil {
		err = json.Unmarshal(body, out)
	}
	if err != nil {
		return fmt.Errorf("read the JSON response: %w", err)
	}
	return nil
}
