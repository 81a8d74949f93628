package store_test

import (
	"testing"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// A restore registers the backup's archive nodes, and must then doubt its records at once.
func TestListNodesShowsAnOwnWriteAtOnce(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	var node store.Node
	node.ID = "archive-0"
	for index := range 200 {
		testenv.RequireNoError(t, s.PutNode(t.Context(), node))
		listed := s.ListNodes()[node.ID]
		if listed.Revision <= node.Revision {
			t.Fatalf("after write %d, revision = %d, expected more than %d", index, listed.Revision, node.Revision)
		}
		node = listed
	}
}
