package nodeapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

func TestUnconfirmedRecordLeadsToTheObjectUnlessTwoHoldersHaveCopies(t *testing.T) {
	match := newMatch("a1 b1 c1")
	stored := match.ToReleased()
	stored.State, stored.Object.Name = protocol.MatchEnded, "upload"
	// Each test has the answers of a, b and c. Node d is no holder.
	for answers, isObjectExpected := range map[string]bool{
		"down down down": true, "empty down down": true, "copy down down": true, "empty empty empty": true, "copy empty down": true,
		"copy copy down": false, "no-store down down": false,
	} {
		view := &cluster.View{Nodes: map[string]cluster.Node{}}
		for index, state := range append(strings.Fields(answers), "empty") {
			node := string(rune('a' + index))
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				replica := Replica{Node: node, HasObjectStore: state != "no-store"}
				switch {
				case state == "down":
					w.WriteHeader(http.StatusServiceUnavailable)
				case request.URL.Path == ObjectPath:
					httpapi.WriteJSON(w, http.StatusOK, Replica{Summary: record.Summary{Record: &stored}})
				case state == "copy":
					replica.Summary.Record = match
					fallthrough
				default:
					httpapi.WriteJSON(w, http.StatusOK, []Replica{replica})
				}
			}))
			t.Cleanup(server.Close)
			view.Nodes[node] = cluster.Node{ID: node, Role: cluster.RoleArchive, InternalURL: server.URL, Live: true}
		}
		client := NewClient(func() *cluster.View { return view }, nil)
		t.Cleanup(client.Close)
		if found, _, err := client.WithUnconfirmedRecords().OpenRecording(t.Context(), match); err != nil || found.Match.IsStored() != isObjectExpected {
			t.Errorf("with the answers %q, the record is %+v and the error %v; expected IsStored %t", answers, found.Match, err, isObjectExpected)
		}
		if found, _, err := client.OpenRecording(t.Context(), match); err != nil || found.Match.IsStored() {
			t.Errorf("with the answers %q, a confirmed record leads to %+v and the error %v", answers, found.Match, err)
		}
	}
}
