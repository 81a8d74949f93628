package coordinator

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRedirectMarksARangeThatMayResumeAnotherFile(t *testing.T) {
	for _, test := range []struct {
		header        http.Header
		expectedQuery string
	}{
		{http.Header{"Range": {"bytes=100-"}}, "?unvalidated_range=true"},
		{http.Header{"Range": {"bytes=0-"}}, ""},
		{http.Header{"Range": {"bytes=100-"}, "If-Range": {`"tag"`}}, ""},
		{http.Header{"Range": {"bytes=100-"}, "Sec-Fetch-Dest": {"video"}}, ""},
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/v1/matches/m/recording.mp4", nil), httptest.NewRecorder()
		request.Header = test.header
		issued := issuedReplay{ticket: protocol.ReplayTicket{URLs: []string{"http://relay/"}}}
		testenv.RequireNoError(t, redirectToRelay(response, request, issued))
		if actual := response.Header().Get("Location"); actual != "http://relay/recording.mp4"+test.expectedQuery {
			t.Errorf("a request with %v is redirected to %s", test.header, actual)
		}
	}
}
