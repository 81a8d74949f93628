package web

import (
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func sendRequest(handler http.Handler, method, target, entityTag string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
	request.Header.Set("If-None-Match", entityTag)
	handler.ServeHTTP(response, request)
	return response
}

func TestEveryPageAndItsReferencesAreServed(t *testing.T) {
	handler, referencePattern := Handler(), regexp.MustCompile(`(?:href|src|data-match-path)="([^"]+)"`)
	for _, current := range slices.Concat(navigationPages, matchPages) {
		response := sendRequest(handler, http.MethodGet, current.Path+"?match=final", "")
		if policy := response.Header().Get("Content-Security-Policy"); !strings.Contains(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
			t.Errorf("%s has status %d and the policy %q", current.Path, response.Code, policy)
		}
		for _, reference := range referencePattern.FindAllStringSubmatch(response.Body.String(), -1) {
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
