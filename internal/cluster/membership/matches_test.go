package membership

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestCurrentMatchesAreListedThroughEveryPage(t *testing.T) {
	newPage := func(next string, ids ...string) (page MatchPage) {
		for _, id := range ids {
			page.Records = append(page.Records, cluster.MatchRecord{Assignment: cluster.Assignment{Match: id}})
		}
		page.Next, page.LogEnds = next, []cluster.LogEnd{{}}
		return page
	}
	listMatches := func(pagesByCursor map[string]MatchPage) (MatchPage, error) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			query := request.URL.Query()
			if page, exists := pagesByCursor[query.Get("after")]; exists && query.Has("current") && query.Get("archive") == "a" {
				httpapi.WriteJSON(w, http.StatusOK, page)
			} else {
				httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnavailable, "no page for %s", request.URL))
			}
		}))
		defer server.Close()
		config := Config{Self: cluster.Node{ID: "a"}, Coordinators: []string{server.URL}, Logger: slog.New(slog.DiscardHandler)}
		return New(config).ListCurrentMatches(t.Context())
	}
	pages := map[string]MatchPage{"": newPage("m2", "m1", "m2"), "m2": newPage("m5"), "m5": newPage("", "m6")}
	all := testenv.Must(listMatches(pages))(t)
	var ids []string
	for _, match := range all.Records {
		ids = append(ids, match.Match)
	}
	if fmt.Sprint(ids) != "[m1 m2 m6]" || len(all.LogEnds) != 1 || all.Next != "" {
		t.Errorf("received the matches %v, the log ends %v and the cursor %q; expected m1, m2 and m6", ids, all.LogEnds, all.Next)
	}
	delete(pages, "m5")
	_, err := listMatches(pages)
	testenv.RequireCode(t, err, protocol.CodeUnavailable)
}
