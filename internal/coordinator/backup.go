package coordinator

import (
	"net/http"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// maxRestoreSize holds a page of scanPageSize records with the longest match and node IDs.
const maxRestoreSize = 8 << 20

// handleBackup omits deleted matches, so that no restore can delete a match. Pages need
// not be of one revision, because each record is restored by itself.
func (s *server) handleBackup(request *http.Request, _ string) (any, error) {
	matches, next, err := s.store.ScanMatches(request.Context(), request.URL.Query().Get("after"), scanPageSize)
	page := membership.MatchPage{Records: []cluster.MatchRecord{}, Next: next}
	for _, match := range matches {
		if match.State != protocol.MatchDeleted {
			match.OriginInstances = nil
			page.Records = append(page.Records, match.MatchRecord)
		}
	}
	return page, err
}

func (s *server) handleRestore(request *http.Request, _ string) (any, error) {
	var page membership.MatchPage
	if err := httpapi.ReadJSON(request, maxRestoreSize, &page); err != nil {
		return nil, err
	}
	if !s.nodes.Load().hasHeardEveryNode() {
		return nil, errStarting
	}
	count, err := s.catalog.RestoreMatches(request.Context(), page.Records)
	return cluster.RestoreResult{RestoredCount: count}, err
}
