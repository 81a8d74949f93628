package objectstore_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func answerWith(body string) s3test.Fault {
	return func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if s3test.IsList(request) {
			_, _ = io.WriteString(w, body)
		} else {
			server.ServeHTTP(w, request)
		}
	}
}

func TestFailingServerDeniesNoObject(t *testing.T) {
	config, proxy := s3test.StartInMemory(t)
	client := testenv.Must(objectstore.NewClient(config))(t)
	testenv.RequireNoError(t, client.PutObject(t.Context(), "a/x", []byte{1}))
	for name, fault := range map[string]s3test.Fault{
		"shutdown": s3test.SimulateShutdown, "bare 404": s3test.AnswerNotFound,
		"body without a root":  answerWith(`<?xml version="1.0" encoding="UTF-8"?>`),
		"page without a token": answerWith("<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"),
	} {
		proxy.SetFault(fault)
		if names, _, err := client.ListNames(t.Context(), "a/", "", 10); err == nil {
			t.Errorf("%s: ListNames returned %q, expected an error", name, names)
		}
		if directories, err := client.ListDirectories(t.Context()); err == nil {
			t.Errorf("%s: ListDirectories returned %q, expected an error", name, directories)
		}
		_, sizeError := client.GetSize(t.Context(), "a/x")
		_, readError := client.ReadObject(t.Context(), "a/x", 1)
		if err := errors.Join(sizeError, readError); errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("%s: the object is denied: %v", name, err)
		}
	}
	proxy.SetFault(s3test.AnswerNotFound)
	testenv.RequireErrorContains(t, client.DeleteObject(t.Context(), "a/x"), "NotFound")
}

func TestEndpointThatEndsWithTheBucketIsNamed(t *testing.T) {
	config, proxy := s3test.StartInMemory(t)
	proxy.SetFault(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		s3test.WriteError(w, http.StatusNotFound, "NoSuchKey")
	})
	_, err := testenv.Must(objectstore.NewClient(config))(t).ListDirectories(t.Context())
	testenv.RequireErrorContains(t, err, "--object-store-endpoint must not name the bucket")
}

func TestCredentialsFileMayHaveAByteOrderMark(t *testing.T) {
	config, _ := s3test.StartInMemory(t)
	content := string(testenv.Must(os.ReadFile(config.CredentialsFile))(t))
	openWith := func(content string) error {
		testenv.RequireNoError(t, os.WriteFile(config.CredentialsFile, []byte(content), 0o600))
		_, err := objectstore.NewClient(config)
		return err
	}
	testenv.RequireNoError(t, openWith("\uFEFF"+content))
	testenv.RequireNoError(t, openWith(testenv.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content))(t)))
	testenv.RequireErrorContains(t, openWith(`{"a": 1,}`), "syntax error at byte 9")
}
