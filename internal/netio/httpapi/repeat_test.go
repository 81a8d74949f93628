package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// electingTransport has the hung server hung.test. The others are unavailable until electedAt.
type electingTransport struct{ electedAt time.Time }

func (e electingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	switch {
	case request.URL.Host == "hung.test":
		<-request.Context().Done()
		return nil, request.Context().Err()
	case time.Now().Before(e.electedAt):
		WriteError(recorder, protocol.Errorf(protocol.CodeUnavailable, "no quorum"))
	default:
		recorder.WriteHeader(http.StatusNoContent)
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestUnavailableServersAreAskedAgainWhileOneHangs(t *testing.T) {
	for election, isAnswered := range map[time.Duration]bool{3 * time.Second: true, time.Hour: false} {
		for first := range int64(3) {
			synctest.Test(t, func(t *testing.T) {
				servers, startedAt := &ServerList{URLs: []string{"http://a.test", "http://hung.test", "http://b.test"}}, time.Now()
				servers.preferred.Store(first)
				client := &http.Client{Transport: electingTransport{startedAt.Add(election)}}
				response, err := servers.SendToAny(t.Context(), Request{Client: client, Method: http.MethodGet, Path: "/"})
				if err == nil {
					testenv.RequireNoError(t, response.Body.Close())
				}
				if elapsed := time.Since(startedAt); (err == nil) != isAnswered || elapsed > min(election, responseTimeout)+hedgeDelay {
					t.Errorf("with an election of %v, the result after %v is %v", election, elapsed, err)
				}
			})
		}
	}
}
