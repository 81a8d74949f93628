package s3test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// Fault answers a request. It calls server to let the request take effect.
type Fault func(w http.ResponseWriter, request *http.Request, server http.Handler)

// Proxy stands between clients and a Server.
type Proxy struct{ fault atomic.Pointer[Fault] }

// StartProxy makes config lead through a new proxy.
func StartProxy(t testing.TB, config *objectstore.Config) *Proxy {
	p, server := &Proxy{}, httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(config.Endpoint))(t))
	transport := &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}
	server.Transport, server.ErrorLog = transport, log.New(io.Discard, "", 0)
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if fault := p.fault.Load(); fault != nil && *fault != nil {
			(*fault)(w, request, server)
		} else {
			server.ServeHTTP(w, request)
		}
	}))
	t.Cleanup(func() {
		_ = listener.Config.Close() // Close would wait for the requests that a fault holds
		transport.CloseIdleConnections()
	})
	config.Endpoint = listener.URL
	return p
}

// SetFault applies to later requests. nil forwards them.
func (p *Proxy) SetFault(fault Fault) { p.fault.Store(&fault) }

// WriteError answers as an S3 server does.
func WriteError(w http.ResponseWriter, status int, code string) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>injected by the test</Message></Error>", code)
}
