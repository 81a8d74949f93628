package s3test

import (
	"bytes"
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/objectstore"
)

// memoryServer has one bucket without multipart uploads, and checks no signature.
type memoryServer struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

// StartInMemory returns the flags for a server that starts at once, and the proxy through which they lead.
// It serves the tests of the procedures above the client, whose own tests need a real Server.
func StartInMemory(t testing.TB) (objectstore.Config, *Proxy) {
	listener := httptest.NewServer(&memoryServer{objects: map[string][]byte{}})
	t.Cleanup(listener.Close)
	config := (&Server{endpoint: listener.URL}).NewConfig(t)
	proxy := StartProxy(t, &config)
	return config, proxy
}

func (s *memoryServer) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := strings.TrimPrefix(request.URL.Path, "/"+bucketName+"/")
	switch content, exists := s.objects[key]; {
	case IsList(request):
		s.writePage(w, request)
	case request.URL.Query().Has("uploads"):
		_, _ = io.WriteString(w, "<ListMultipartUploadsResult/>")
	case request.Method == http.MethodPut:
		s.objects[key] = body
	case request.Method == http.MethodDelete:
		delete(s.objects, key)
	case exists:
		http.ServeContent(w, request, "", time.Time{}, bytes.NewReader(content))
	default:
		WriteError(w, http.StatusNotFound, "NoSuchKey")
	}
}

type listPage struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []struct{ Key string }
	CommonPrefixes        []struct{ Prefix string }
}

func (s *memoryServer) writePage(w http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	prefix, after := query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token"))
	limit, err := strconv.Atoi(query.Get("max-keys"))
	if err != nil {
		limit = objectstore.MaxPageSize
	}
	var page listPage
	for _, key := range slices.Sorted(maps.Keys(s.objects)) {
		rest, hasPrefix := strings.CutPrefix(key, prefix)
		if !hasPrefix || key <= after {
			continue
		} else if directory, _, hasSlash := strings.Cut(rest, "/"); hasSlash && query.Has("delimiter") {
			page.CommonPrefixes = slices.Compact(append(page.CommonPrefixes, struct{ Prefix string }{prefix + directory + "/"}))
		} else if len(page.Contents) < limit {
			page.Contents = append(page.Contents, struct{ Key string }{key})
		} else {
			page.IsTruncated, page.NextContinuationToken = true, page.Contents[limit-1].Key
		}
	}
	_ = xml.NewEncoder(w).Encode(page)
}

// IsList reports whether request lists objects.
func IsList(request *http.Request) bool { return request.URL.Query().Has("list-type") }

// HideFromLists is the Fault of a server whose lists are empty, although it reads and writes.
func HideFromLists(w http.ResponseWriter, request *http.Request, server http.Handler) {
	if IsList(request) {
		_ = xml.NewEncoder(w).Encode(listPage{})
	} else {
		server.ServeHTTP(w, request)
	}
}

// SimulateShutdown is the Fault of SeaweedFS after SIGTERM, but with a status that the SDK does not repeat.
func SimulateShutdown(w http.ResponseWriter, request *http.Request, _ http.Handler) {
	HideFromLists(w, request, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		WriteError(w, http.StatusBadRequest, "InternalError")
	}))
}

// AnswerNotFound is the Fault of a reverse proxy that has lost its route.
func AnswerNotFound(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusNotFound)
}
