package ingest

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestStreamFollowsACoordinatorToItsNewAddress(t *testing.T) {
	startServer := func(status int) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(status)
			_, _ = writer.Write([]byte("{}")) // a failure shows in the client
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	oldURL, newURL := startServer(http.StatusNotFound), startServer(http.StatusOK)
	clusterClient := testenv.Must(client.New(client.Options{Coordinators: []string{oldURL}}))(t)
	defer clusterClient.Close()
	go followCoordinators(t.Context(), clusterClient, func() []string { return []string{newURL} })
	sendRequest := func() error { return clusterClient.Call(t.Context(), http.MethodGet, "/test", "*", new(struct{})) }
	testenv.WaitUntil(t, time.Minute, sendRequest)
	testenv.RequireErrorContains(t, clusterClient.SetCoordinators(nil), "at least one")
	testenv.RequireNoError(t, sendRequest())
}
