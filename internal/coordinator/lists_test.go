package coordinator

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestListsSelectByEndTimeAndByPrefix(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	for index, id := range []string{"cup-2", "final", "cup-10", "cup"} {
		var match store.Match
		match.MatchRecord, _ = inventorytest.NewSettledMatch(id, time.Date(2027, 1, 1+index, 0, 0, 0, 0, time.UTC), 1)
		testenv.Must(f.lastStore.PutMatch(t.Context(), match))(t)
	}
	for _, id := range []string{"cuo", "cup-3", "cuq"} {
		f.startMatch(0, id)
	}
	for query, expected := range map[string]string{
		"state=ended&limit=1":                                       "cup cup-10 cup-2 final",
		"state=ended&order=newest&limit=3":                          "cup cup-10 final cup-2",
		"state=ended&ended_since=2027-01-02T00:00:00Z&limit=1":      "cup cup-10 final",
		"state=ended&ended_before=2027-01-03T01:00:00%2B01:00":      "final cup-2",
		"state=ended&ended_since=2028-01-01T00:00:00Z&order=newest": "",
		"state=all&prefix=cup&limit=2":                              "cup cup-10 cup-2 cup-3",
		"state=all&prefix=final":                                    "final",
		"state=all&prefix=Final":                                    "",
		"prefix=cup":                                                "cup-3",
	} {
		requireEqual(t, query, strings.Join(f.listMatchIDs(0, query), " "), expected)
	}
	for _, query := range []string{
		"order=newest", "state=all&order=newest", "state=ended&order=oldest", "state=ended&order=newest&prefix=a",
		"state=ended&order=newest&after=cup", "state=ended&ended_since=yesterday", "state=ended&ended_before=0001-01-01T00:00:00Z",
		"state=ended&order=id&ended_since=2027-01-02T00:00:00Z", "state=all&prefix=%00",
	} {
		testenv.RequireCode(t, f.callAPI(0, http.MethodGet, "/v1/matches?"+query, nil), protocol.CodeBadRequest)
	}
}
