package objectstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	partSize      = 8 << 20
	multipartSize = 2*partSize + 1000
)

type fixture struct {
	*objectstore.Client
	*s3test.Proxy
	t      *testing.T
	server *s3test.Server
	config objectstore.Config
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func (f *fixture) uploadContent(name string, size int) error {
	return f.UploadObject(f.t.Context(), name, int64(size), func(output io.Writer) (err error) {
		for piece := range slices.Chunk(generateContent(size), 70_001) {
			if _, err = output.Write(piece); err != nil {
				break
			}
		}
		return err
	})
}

func (f *fixture) requireUpload(size int) {
	f.t.Helper()
	name := fmt.Sprint("object-", size)
	testenv.RequireNoError(f.t, f.uploadContent(name, size))
	if stored := testenv.Must(f.ReadObject(f.t.Context(), name, int64(size)))(f.t); !bytes.Equal(stored, generateContent(size)) {
		f.t.Fatalf("the %d stored bytes differ from the %d that were uploaded", len(stored), size)
	}
}

// requireFailedUpload also requires that nothing of the upload remains.
func (f *fixture) requireFailedUpload(size int, expectedError string) {
	f.t.Helper()
	testenv.RequireErrorContains(f.t, f.uploadContent("failed", size), expectedError)
	f.SetFault(nil)
	if _, err := f.GetSize(f.t.Context(), "failed"); !errors.Is(err, objectstore.ErrNotFound) {
		f.t.Fatalf("GetSize returned %v, expected ErrNotFound", err)
	} else if uploads := f.server.ListUploads(f.t, f.config); len(uploads) > 0 {
		f.t.Fatalf("the incomplete uploads %v remain", uploads)
	}
}

func isCompletion(request *http.Request) bool {
	return request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
}

func TestClientOnARealServer(t *testing.T) {
	server := s3test.Start(t)
	for name, run := range map[string]func(*fixture){
		"store that refuses checksums":           checkStoreWithoutChecksums,
		"store that requires equal parts":        checkEqualParts,
		"completion with an error in status 200": checkErrorInSuccessfulCompletion,
		"completion without a response":          checkLostCompletion,
		"write that the store discards":          checkDiscardedWrite,
		"store that corrupts a byte":             checkCorruption,
		"store that ignores Range":               checkIgnoredRange,
		"wrong secret":                           checkWrongSecret,
		"pages of names":                         checkListing,
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{t: t, server: server, config: server.NewConfig(t)}
			f.Proxy = s3test.StartProxy(t, &f.config)
			f.Client = testenv.Must(objectstore.NewClient(f.config))(t)
			run(f)
		})
	}
}

func checkStoreWithoutChecksums(f *fixture) {
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		for name := range request.Header {
			if strings.Contains(name, "Checksum") || name == "X-Amz-Trailer" || name == "Content-Encoding" {
				s3test.WriteError(w, http.StatusNotImplemented, "NotImplemented")
				return
			}
		}
		server.ServeHTTP(w, request)
	})
	for _, size := range []int{1, partSize, partSize + 1} {
		f.requireUpload(size)
	}
	testenv.RequireNoError(f.t, f.PutObject(f.t.Context(), "empty", nil))
}

func checkEqualParts(f *fixture) {
	var mutex sync.Mutex
	var sizes []int64
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.URL.Query().Has("partNumber") {
			mutex.Lock()
			sizes = append(sizes, request.ContentLength)
			isInterrupted := len(sizes) == 2
			mutex.Unlock()
			if isInterrupted {
				_, _ = io.CopyN(io.Discard, request.Body, partSize/2)
				panic(http.ErrAbortHandler)
			}
		}
		server.ServeHTTP(w, request)
	})
	f.requireUpload(multipartSize)
	if expected := []int64{partSize, partSize, partSize, 1000}; !slices.Equal(sizes, expected) {
		f.t.Fatalf("the parts and the repeated one have the sizes %v, expected %v", sizes, expected)
	}
}

func checkErrorInSuccessfulCompletion(f *fixture) {
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if isCompletion(request) {
			s3test.WriteError(w, http.StatusOK, "InternalError")
		} else {
			server.ServeHTTP(w, request)
		}
	})
	f.requireFailedUpload(partSize+1, "InternalError")
}

func checkLostCompletion(f *fixture) {
	var completionCount atomic.Int64
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		switch {
		case !isCompletion(request):
			server.ServeHTTP(w, request)
		case completionCount.Add(1) > 1:
			s3test.WriteError(w, http.StatusNotFound, "NoSuchUpload")
		default:
			server.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
	})
	if f.requireUpload(partSize + 1); completionCount.Load() != 2 {
		f.t.Fatalf("the client sent %d completions, expected 2", completionCount.Load())
	}
}

func checkDiscardedWrite(f *fixture) {
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method != http.MethodPut {
			server.ServeHTTP(w, request)
		}
	})
	testenv.RequireErrorContains(f.t, f.PutObject(f.t.Context(), "small", nil), "does not exist")
	f.requireFailedUpload(1000, "does not exist")
}

// corruptingWriter changes the last byte of a response.
type corruptingWriter struct{ *httptest.ResponseRecorder }

func (c corruptingWriter) copyTo(w http.ResponseWriter) {
	body := c.Body.Bytes()
	body[len(body)-1] ^= 1
	w.WriteHeader(c.Code)
	_, _ = w.Write(body)
}

func checkCorruption(f *fixture) {
	for _, size := range []int{1000, multipartSize} {
		f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
			byteRange := request.Header.Get("Range")
			if request.Method != http.MethodGet || byteRange != "" && !strings.HasSuffix(byteRange, fmt.Sprint("-", size-1)) {
				server.ServeHTTP(w, request)
				return
			}
			response := corruptingWriter{httptest.NewRecorder()}
			server.ServeHTTP(response, request)
			response.copyTo(w)
		})
		testenv.RequireErrorContains(f.t, f.PutObject(f.t.Context(), "small", []byte("record")), "differs from the upload")
		f.requireFailedUpload(size, "differs from the upload")
	}
}

func checkIgnoredRange(f *fixture) {
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { _, _ = w.Write(make([]byte, 100)) })
	err := f.ReadRange(f.t.Context(), "object", 10, 20, func(io.Reader) error { return nil })
	testenv.RequireErrorContains(f.t, err, "the response to bytes=10-29 has 100 bytes")
}

func checkWrongSecret(f *fixture) {
	s3test.WriteCredentials(f.t, f.config, false)
	client := testenv.Must(objectstore.NewClient(f.config))(f.t)
	testenv.RequireErrorContains(f.t, client.PutObject(f.t.Context(), "small", nil), "SignatureDoesNotMatch")
	if _, err := client.GetSize(f.t.Context(), "small"); err == nil || errors.Is(err, objectstore.ErrNotFound) {
		f.t.Fatalf("GetSize returned %v, expected an error that does not deny the object", err)
	}
}

func checkListing(f *fixture) {
	for _, name := range []string{"a/x!1", "a/x!2", "a/x-y!1", "a/y!1", "b/x!1"} {
		testenv.RequireNoError(f.t, f.PutObject(f.t.Context(), name, nil))
	}
	for _, test := range []struct {
		prefix, after string
		limit         int
		expected      string
	}{
		{"a/", "", 10, "[a/x!1 a/x!2 a/x-y!1 a/y!1] false"},
		{"a/x", "", 2, "[a/x!1 a/x!2] true"},
		{"a/x", "a/x*", 2, "[a/x-y!1] false"},
		{"a/y", "a/x*", 2, "[a/y!1] false"},
		{"a/x", "a/z", 2, "[] false"},
		{"c/", "", 2, "[] false"},
	} {
		names, hasMore, err := f.ListNames(f.t.Context(), test.prefix, test.after, test.limit)
		if actual := fmt.Sprint(names, hasMore); err != nil || actual != test.expected {
			f.t.Errorf("ListNames(%q, %q, %d) = %s, %v; expected %s", test.prefix, test.after, test.limit, actual, err, test.expected)
		}
	}
	if actual := testenv.Must(f.ListDirectories(f.t.Context()))(f.t); !slices.Equal(actual, []string{"a", "b"}) {
		f.t.Errorf("directories = %v, expected a and b", actual)
	}
}

func TestInvalidFlagsAreRefusedWithoutARequest(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	damagedPath := filepath.Join(t.TempDir(), "credentials.json")
	testenv.RequireNoError(t, os.WriteFile(damagedPath, []byte("hunter2"), 0o600))
	for expected, config := range map[string]objectstore.Config{
		`--object-store "" must have the form`:     {Endpoint: "http://127.0.0.1:1"},
		`--object-store "https://b/p" must have`:   {URL: "https://b/p"},
		`--object-store "s3://bucket/../x" must`:   {URL: "s3://bucket/../x"},
		"--object-store-endpoint must be":          {URL: "s3://bucket", Endpoint: "http://user:hunter2@127.0.0.1"},
		"AWS_ACCESS_KEY_ID":                        {URL: "s3://bucket/a/b/"},
		"must be a JSON object with AccessKeyId":   {URL: "s3://bucket", CredentialsFile: damagedPath},
		"--object-store-credentials: open /absent": {URL: "s3://bucket", CredentialsFile: "/absent"},
	} {
		_, err := objectstore.NewClient(config)
		if testenv.RequireErrorContains(t, err, expected); strings.Contains(err.Error(), "hunter2") {
			t.Errorf("the error %q has a secret", err)
		}
	}
}
