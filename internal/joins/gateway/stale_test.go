package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
)

func TestAnswersAreStaleWhileTheCoordinatorMayLackRecords(t *testing.T) {
	for mayLackRecords, expectedCounts := range map[bool][]int{false: {0, 0, 0}, true: {2, 1, 1}} {
		f := newFixture(t)
		f.setSnapshot(-time.Minute)
		f.latest.Load().MayLackRecords = mayLackRecords
		for index, line := range []string{"GET /v1/matches", "GET /v1/matches/final", "POST /v1/matches/final/watch"} {
			method, path, _ := strings.Cut(line, " ")
			request, response := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+f.mintToken(auth.ScopeWatch))
			f.ServeHTTP(response, request)
			if body := response.Body.String(); response.Code != http.StatusOK || strings.Count(body, `"stale":true`) != expectedCounts[index] {
				t.Errorf("%s answers %s; expected %d marks", path, body, expectedCounts[index])
			}
		}
	}
}
