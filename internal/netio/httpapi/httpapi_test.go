package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestCallJSON(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/upper", func(w http.ResponseWriter, request *http.Request) {
		var text string
		if err := ReadJSON(request, 16, &text); err != nil {
			WriteError(w, err)
			return
		}
		WriteJSON(w, http.StatusOK, strings.ToUpper(text))
	})
	mux.HandleFunc("/ended", func(w http.ResponseWriter, _ *http.Request) {
		WriteError(w, protocol.Errorf(protocol.CodeMatchEnded, "match has ended"))
	})
	mux.HandleFunc("/proxy", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	var result string
	callPath := func(path, text string) error {
		return CallJSON(t.Context(), NewClient(nil), http.MethodPost, server.URL+path, text, &result)
	}

	if err := callPath("/upper", "final"); err != nil || result != "FINAL" {
		t.Errorf("result = %q, %v; expected FINAL", result, err)
	}
	testenv.RequireErrorContains(t, callPath("/upper", strings.Repeat("a", 16)), "at most 16 bytes")
	testenv.RequireCode(t, callPath("/ended", ""), protocol.CodeMatchEnded)
	testenv.RequireCode(t, callPath("/proxy", ""), protocol.CodeUnavailable)
	testenv.RequireCode(t, callPath("/missing", ""), protocol.CodeBadRequest)
}

func TestBearerToken(t *testing.T) {
	for header, expected := range map[string]string{"Bearer abc": "abc", "bearer  abc": "abc", "Basic abc": "", "Bearer": "", "": ""} {
		if actual := BearerToken(&http.Request{Header: http.Header{"Authorization": {header}}}); actual != expected {
			t.Errorf("BearerToken(%q) = %q, expected %q", header, actual, expected)
		}
	}
}

func FuzzReadError(f *testing.F) {
	f.Add(`{"code":"forbidden","message":"scope"}`)
	f.Add(`{"code":""}`)
	f.Fuzz(func(t *testing.T, body string) {
		err := ReadError(&http.Response{StatusCode: http.StatusForbidden, Body: io.NopCloser(strings.NewReader(body))})
		if err == nil || protocol.AsError(err).Code == "" {
			t.Errorf("error = %v, expected one with a code", err)
		}
	})
}

func TestSendToAnyPassesTheErrorPageOfAProxy(t *testing.T) {
	startServer := func(status int, body string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, status) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	sendRequest := func(urls ...string) error {
		response, err := (&ServerList{URLs: urls}).SendToAny(t.Context(), Request{Client: NewClient(nil), Method: http.MethodGet, Path: "/"})
		if err == nil {
			err = response.Body.Close()
		}
		return err
	}
	healthy, busy := startServer(http.StatusOK, ""), startServer(http.StatusServiceUnavailable, `{"code":"unavailable"}`)
	for _, test := range []struct {
		status   int
		body     string
		expected protocol.ErrorCode // without another server
	}{
		{http.StatusForbidden, "<h1>Forbidden</h1>", protocol.CodeBadRequest},
		{http.StatusNotFound, `{"code":"NoSuchKey"}`, protocol.CodeBadRequest},
		{http.StatusTooManyRequests, "", protocol.CodeUnavailable},
		{http.StatusServiceUnavailable, `{"code":"ServiceUnavailable"}`, protocol.CodeUnavailable},
	} {
		proxy := startServer(test.status, test.body)
		testenv.RequireNoError(t, sendRequest(proxy, healthy))
		testenv.RequireCode(t, sendRequest(proxy, busy), protocol.CodeUnavailable)
		testenv.RequireCode(t, sendRequest(busy, proxy), protocol.CodeUnavailable)
		testenv.RequireCode(t, sendRequest(proxy), test.expected)
	}
	testenv.RequireCode(t, sendRequest(startServer(http.StatusBadRequest, `{"code":"bad_frame"}`), healthy), protocol.CodeBadFrame)
}

func TestSendToAnyTakesNoJSONOfAProxyForASuccess(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusAccepted} {
		checkProxyIsPassed(t, status)
	}
}

func checkProxyIsPassed(t *testing.T, proxyStatus int) {
	startServer := func(body string, status int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if w.Header().Set("Content-Type", "application/json"); body == "" {
				w.WriteHeader(http.StatusNoContent)
				return
			}
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	proxy := startServer(`{"status": "maintenance"}`, proxyStatus)
	for requestLine, nodeBody := range map[string]string{
		"DELETE /v1/matches/a": "", "POST /v1/matches/a/keep": "", "DELETE /v1/matches/a/keep": "", "POST /v1/matches/a/end": "",
		"POST /v1/nodes/a/drain": "", "POST /v1/nodes/a/decommission": "", "DELETE /v1/nodes/a?accept_data_loss=true": "",
		"POST /v1/matches/a/schedule": `{"match":"a"}`, "POST /v1/restore": `{"restored_count":0}`, "GET /v1/backup?after=": `{"records":[]}`,
		"GET /v1/matches?state=live": `{"matches":null}`, "GET /v1/status": `{"nodes":[]}`,
		"POST /v1/matches/a/publish": `{"match":"a"}`, "POST /v1/matches/a/watch": `{"match":"a"}`, "GET /v1/matches/a/replay-ticket": `{"match":"a"}`,
	} {
		request := Request{Client: NewClient(nil)}
		request.Method, request.Path, _ = strings.Cut(requestLine, " ")
		_, err := (&ServerList{URLs: []string{proxy}}).sendAttempts(t.Context(), request) //nolint:bodyclose // it fails
		testenv.RequireErrorContains(t, err, "not the answer of a node")
		response := testenv.Must((&ServerList{URLs: []string{proxy, startServer(nodeBody, http.StatusOK)}}).sendAttempts(t.Context(), request))(t) //nolint:bodyclose // closed below
		if body, err := io.ReadAll(response.Body); string(body) != nodeBody || err != nil {
			t.Errorf("%s returned %q, %v; expected %q", requestLine, body, err, nodeBody)
		}
		testenv.RequireNoError(t, response.Body.Close())
	}
}

func TestSendToAnyTakesNoAnswerOfAProxyForASuccess(t *testing.T) {
	startServer := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	}
	var lastMethod atomic.Value
	node := startServer(func(w http.ResponseWriter, request *http.Request) {
		lastMethod.Store(request.Method)
		w.WriteHeader(http.StatusNoContent)
	})
	sendRequest := func(method string, urls ...string) error {
		lastMethod.Store("")
		response, err := (&ServerList{URLs: urls}).SendToAny(t.Context(), Request{Client: NewClient(nil), Method: method, Path: "/v1/matches/a"})
		if err == nil {
			err = response.Body.Close()
		}
		return err
	}
	for _, test := range []struct {
		method, contentType string
		status              int
		expectedError       string
	}{
		{http.MethodDelete, "", http.StatusMovedPermanently, "redirects DELETE to " + node},
		{http.MethodPost, "", http.StatusFound, "redirects POST to " + node},
		{http.MethodDelete, "", http.StatusPermanentRedirect, ""},
		{http.MethodGet, "", http.StatusMovedPermanently, ""},
		{http.MethodDelete, "text/html", http.StatusOK, "text/html"},
		{http.MethodPost, "text/plain", http.StatusOK, "text/plain"},
		{http.MethodGet, "text/html; charset=utf-8", http.StatusOK, "text/html"},
		{http.MethodGet, "", http.StatusNotModified, "HTTP status 304"},
	} {
		proxy := startServer(func(w http.ResponseWriter, request *http.Request) {
			if test.status != http.StatusNotModified {
				w.Header().Set("Location", node+request.URL.RequestURI())
			}
			w.Header().Set("Content-Type", test.contentType)
			w.WriteHeader(test.status)
		})
		urls := []string{proxy}
		if test.expectedError != "" {
			testenv.RequireErrorContains(t, sendRequest(test.method, proxy), test.expectedError)
			urls = append(urls, node)
		}
		if err := sendRequest(test.method, urls...); err != nil || lastMethod.Load() != test.method {
			t.Errorf("%+v: error = %v, and the node got method %q", test, err, lastMethod.Load())
		}
	}
}
