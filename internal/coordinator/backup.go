package coordinator

import (
	"net/http"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

// maxRestoreSize holds a page of scanPageSize records with the longest match and node IDs.
const maxRestoreSize = 8 << 20

// handleBackup names the archive nodes, any of which may later save a match that is scheduled now. It omits
// deleted matches, so that no restore can delete a match. Pages need not be of one revision,
// because each record is restored by itself.
func (s *server) handleBackup(request *http.Request, _ string) (any, error) {
	matches, next, err := s.store.ScanMatches(request.Context(), request.URL.Query().Get("after"), scanPageSize)
	page := membership.MatchPage{Records: []cluster.MatchRecord{}, Next: next}
	for _, report := range s.listArchiveReports() {
		page.ArchiveNodes = append(page.ArchiveNodes, report.ID)
	}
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
	if len(page.ArchiveNodes) > membership.MaxNodeCount || slices.Contains(page.ArchiveNodes, "") {
		return nil, protocol.Errorf(protocol.CodeBadRequest,
			"archive_nodes must have at most %d IDs, and no empty one", membership.MaxNodeCount)
	}
	if err := s.catalog.RegisterNodes(request.Context(), page.ArchiveNodes); err != nil {
		return nil, err
	}
	s.refreshNodes()
	return s.catalog.RestoreMatches(request.Context(), page.Records)
}
