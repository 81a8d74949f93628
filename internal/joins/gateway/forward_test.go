package gateway

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

func TestForwardedChangesHaveARevision(t *testing.T) {
	f := newFixture(t)
	f.coordinator.HandleFunc(snapshot.ForwardPrefix+"/", func(w http.ResponseWriter, request *http.Request) {
		switch request.URL.Query().Get(protocol.RevisionParameter) {
		case "":
			t.Errorf("%s %s would take effect whenever it arrives", request.Method, request.URL)
		case "current":
			if strings.HasSuffix(request.URL.Path, "/schedule") {
				httpapi.WriteJSON(w, forwardedStatus, forwardedBody)
			} else {
				w.WriteHeader(http.StatusNoContent)
			}
		default:
			httpapi.WriteError(w, &protocol.Error{Code: protocol.CodeStaleRevision, Revision: "current"})
		}
	})
	for change, expected := range map[string]int{
		"POST matches/final/keep": http.StatusNoContent, "POST matches/final/%6Beep": http.StatusNoContent,
		"POST matches/final/end": http.StatusNoContent, "POST matches/final/schedule": forwardedStatus,
		"DELETE matches/final": http.StatusPreconditionFailed, "DELETE matches/final/keep": http.StatusPreconditionFailed,
		"DELETE matches/final/%6Beep": http.StatusPreconditionFailed, "DELETE nodes/a": http.StatusPreconditionFailed,
		"DELETE matches/final?if_revision=current": http.StatusNoContent, "DELETE nodes/a/decommission": http.StatusNoContent,
	} {
		method, path, _ := strings.Cut(change, " ")
		if status := f.sendRequest(method, "/v1/"+path, "", ""); status != expected {
			t.Errorf("%s: status %d, expected %d", change, status, expected)
		}
	}
}

func TestCoordinatorResetRevealsNoInternalAddress(t *testing.T) {
	f := newFixture(t)
	f.coordinator.HandleFunc(snapshot.ForwardPrefix+"/", func(w http.ResponseWriter, _ *http.Request) {
		connection, _, _ := http.NewResponseController(w).Hijack()
		socket := connection.(*tls.Conn).NetConn().(*net.TCPConn)
		_ = socket.SetLinger(0)
		_ = socket.Close()
	})
	response := httptest.NewRecorder()
	f.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/v1/matches/final/watch", nil))
	if body := response.Body.String(); !strings.Contains(body, `"unavailable"`) || strings.Contains(body, "127.0.0.1") {
		t.Errorf("body = %s, expected unavailable without an address", body)
	}
}

func TestAudienceRequestsUseNoPriorityConnection(t *testing.T) {
	f, addresses := newFixture(t), make(chan string, 1)
	f.acceptForwardedRequests(func(request *http.Request) { addresses <- request.RemoteAddr })
	getSourceAddress := func(method, path string) string {
		if status := f.sendRequest(method, "/v1/matches"+path, "", ""); status != forwardedStatus {
			t.Fatalf("%s %s: status %d, expected %d", method, path, status, forwardedStatus)
		}
		return <-addresses
	}
	priorityAddress := getSourceAddress(http.MethodPost, "/final/publish")
	for _, path := range []string{
		"?state=ended", "/final", "/origins", "/final/index.m3u8", "/final/replay", "/final/recording", "/final/recording.mp4",
	} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			if getSourceAddress(method, path) == priorityAddress {
				t.Errorf("%s %s used the connection of grants", method, path)
			}
		}
	}
}
