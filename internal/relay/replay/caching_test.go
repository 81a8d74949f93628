package replay

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestAnswerThatIgnoresARangeIsNotCached(t *testing.T) {
	for ignoresRange, expected := range map[bool]string{true: "no-store", false: "public"} {
		response := httptest.NewRecorder()
		e := exchange{writer: response, request: httptest.NewRequest(http.MethodGet, "/", nil)} // a cache has removed Range
		response.Header().Set("Cache-Control", "public")
		e.serveRange(strings.NewReader("file"), 4, ignoresRange)
		if actual := response.Header().Get("Cache-Control"); actual != expected {
			t.Errorf("Cache-Control = %q with ignoresRange %t, expected %q", actual, ignoresRange, expected)
		}
	}
}

func TestDocumentHasOneVaryLine(t *testing.T) {
	response := httptest.NewRecorder()
	e := exchange{writer: response, request: httptest.NewRequest(http.MethodGet, "/", nil)}
	response.Header().Add("Vary", destinationHeader)
	e.writeDocument("text/plain", newDocument([]byte("playlist")))
	if actual := response.Header().Values("Vary"); !slices.Equal(actual, []string{"Sec-Fetch-Dest, Accept-Encoding"}) {
		t.Errorf("Vary = %q, expected both headers in one line", actual)
	}
}
