package web

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func sendRequest(handler http.Handler, method, target, entityTag string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
	request.Header.Set("If-None-Match", entityTag)
	handler.ServeHTTP(response, request)
	return response
}

func TestEveryPageAndItsReferencesAreServed(t *testing.T) {
	handler, referencePattern := Handler(), regexp.MustCompile(`(?:href=|src=|data-match-path=|from)"([^"$]+)"`)
	for _, current := range slices.Concat(navigationPages, matchPages) {
		response := sendRequest(handler, http.MethodGet, current.Path+"?match=final", "")
		if policy := response.Header().Get("Content-Security-Policy"); !strings.Contains(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
			t.Errorf("%s has status %d and the policy %q", current.Path, response.Code, policy)
		}
		for _, reference := range referencePattern.FindAllStringSubmatch(response.Body.String(), -1) {
			if strings.HasPrefix(reference[1], "data:") {
				continue
			}
			target := sendRequest(handler, http.MethodGet, path.Join("/", reference[1]), "")
			contentType := target.Header().Get("Content-Type")
			if path.IsAbs(reference[1]) || target.Code != http.StatusOK || (path.Ext(reference[1]) == ".js") != strings.HasPrefix(contentType, "text/javascript") {
				t.Errorf("%s refers to %s, which must be relative, and has status %d and type %q", current.Path, reference[1], target.Code, contentType)
			}
		}
	}
}

func TestStatusCodes(t *testing.T) {
	handler := Handler()
	playerTag := sendRequest(handler, http.MethodGet, "/player.js", "").Header().Get("ETag")
	for request, expected := range map[string]int{
		"GET /player.js":                    http.StatusNotModified,
		"GET /capture-worklet.js":           http.StatusOK,
		"GET /publisher.js":                 http.StatusOK,
		"POST /":                            http.StatusMethodNotAllowed,
		"GET /lib/":                         http.StatusNotFound,
		"GET /missing":                      http.StatusNotFound,
		"GET /%2e%2e/templates/layout.html": http.StatusNotFound,
	} {
		method, target, _ := strings.Cut(request, " ")
		if actual := sendRequest(handler, method, target, playerTag).Code; actual != expected {
			t.Errorf("%s has status %d, expected %d", request, actual, expected)
		}
	}
}

var scriptPathPattern = regexp.MustCompile(`assets/(\w+)/player\.js`)

func TestOnlyTheCurrentHashIsImmutable(t *testing.T) {
	script := scriptPathPattern.FindStringSubmatch(sendRequest(Handler(), http.MethodGet, "/watch", "").Body.String())
	for target, expected := range map[string]string{
		"/" + script[0]:          hashedURLCaching,
		"/assets/0123/player.js": "no-store",
		"/watch":                 fixedURLCaching,
		"/player.js":             fixedURLCaching,
	} {
		response := sendRequest(Handler(), http.MethodGet, target, "")
		if actual := response.Header().Get("Cache-Control"); actual != expected || response.Code != http.StatusOK {
			t.Errorf("%s has status %d and Cache-Control %q; expected %q", target, response.Code, actual, expected)
		}
	}
}

// Browsers get a page from one node and its script from another.
func TestEveryBuildNamesTheSameScript(t *testing.T) {
	first := sendRequest(Handler(), http.MethodGet, "/watch", "").Body.String()
	second := sendRequest(testenv.Must(buildSite())(t), http.MethodGet, "/watch", "").Body.String()
	if first != second {
		t.Errorf("one build names %s, and another %s",
			scriptPathPattern.FindString(first), scriptPathPattern.FindString(second))
	}
}

func TestCompressionFollowsAcceptEncoding(t *testing.T) {
	expectedContent := sendRequest(Handler(), http.MethodGet, "/player.js", "").Body.Bytes()
	for acceptEncoding, isGzipExpected := range map[string]bool{
		"gzip, deflate, br": true, "br, GZIP;q=0.5": true, "": false, "br": false, "gzip; q=0.0": false, ";,": false,
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/player.js", nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", acceptEncoding)
		Handler().ServeHTTP(response, request)
		content, isGzip := response.Body.Bytes(), response.Header().Get("Content-Encoding") == "gzip"
		if isGzip {
			content = testenv.Must(io.ReadAll(testenv.Must(gzip.NewReader(response.Body))(t)))(t)
		}
		if isGzip != isGzipExpected || !bytes.Equal(content, expectedContent) {
			t.Errorf("Accept-Encoding %q gives %d bytes with the header %v",
				acceptEncoding, len(content), response.Header())
		}
	}
}

func BenchmarkBuildSite(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		testenv.Must(buildSite())(b)
	}
}
