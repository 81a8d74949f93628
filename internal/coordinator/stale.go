package coordinator

import (
	"net/http"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/protocol"
)

// mayLackRecords reports whether archive nodes may hold matches or changes that etcd has lost. It is
// catalog.Lookup.Doubt for all matches.
func (s *server) mayLackRecords() bool {
	table, loadCount := s.nodes.Load(), s.store.LoadCount()
	if !table.knowsEveryNode() || s.refusedInstallations.checkArchivesAdmitted() != nil {
		return true
	}
	// Each ticket asks, so the nodes are counted once for each table and connection to etcd.
	if table.comparedLoadCount.Load() == loadCount {
		return false
	} else if len(s.catalog.ListUncomparedNodes()) >= nodeapi.Quorum {
		return true
	}
	table.comparedLoadCount.Store(loadCount)
	return false
}

// markIncompleteLists marks the lists of handler as stale while mayLackRecords.
func (s *server) markIncompleteLists(handler jsonHandler) jsonHandler {
	return func(request *http.Request, match string) (any, error) {
		isStale := s.mayLackRecords() // before the read, which an import could follow
		body, err := handler(request, match)
		if list, isUnmarked := body.(protocol.MatchList); isUnmarked {
			body = addStaleHeader(joins.MarkStale(list, isStale), isStale)
		}
		return body, err
	}
}
