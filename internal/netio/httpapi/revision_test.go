package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// revisionTransport stands for servers that share one record. A write is answered with the result of finishWrite.
type revisionTransport struct {
	mutex       sync.Mutex
	writeCount  int
	finishWrite func(*http.Request) error
}

func (r *revisionTransport) writeRecord(revision string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := strconv.Itoa(r.writeCount); revision != current {
		return &protocol.Error{Code: protocol.CodeStaleRevision, Revision: current}
	}
	r.writeCount++
	return nil
}

func (r *revisionTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	err := r.writeRecord(request.URL.Query().Get(protocol.RevisionParameter))
	if err == nil {
		err = r.finishWrite(request)
	}
	recorder := httptest.NewRecorder()
	if err != nil {
		WriteError(recorder, err)
	} else {
		recorder.WriteHeader(http.StatusNoContent)
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestAttemptsOfAChangeShareOneRevision(t *testing.T) {
	delayFirstServer := func(delay time.Duration) func(*http.Request) error {
		return func(request *http.Request) error {
			if request.URL.Host != "first" {
				return nil
			}
			return wait.Sleep(request.Context(), delay)
		}
	}
	for name, test := range map[string]struct {
		finishWrite        func(*http.Request) error
		expectedWriteCount int
		expectedError      string
	}{
		"slow answer": {finishWrite: delayFirstServer(2 * hedgeDelay), expectedWriteCount: 1},
		"lost answer": {finishWrite: delayFirstServer(time.Hour), expectedWriteCount: 2},
		"failure after the write": {
			finishWrite:   func(*http.Request) error { return protocol.Errorf(protocol.CodeUnavailable, "no archive node") },
			expectedError: "unavailable: no archive node",
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transport := &revisionTransport{finishWrite: test.finishWrite}
				servers := ServerList{URLs: []string{"http://first", "http://second"}}
				request := Request{Client: &http.Client{Transport: transport}, Method: http.MethodDelete, Path: "/v1/matches/final/keep?a=b"}
				response, err := servers.SendToAny(t.Context(), request)
				if test.expectedError != "" {
					testenv.RequireErrorContains(t, err, test.expectedError)
					return
				}
				testenv.RequireNoError(t, err)
				testenv.RequireNoError(t, ReadResponse(response, nil))
				if synctest.Wait(); transport.writeCount != test.expectedWriteCount {
					t.Errorf("write count = %d, expected %d", transport.writeCount, test.expectedWriteCount)
				}
			})
		})
	}
}
