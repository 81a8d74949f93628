package coordinator

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// maxRestoreSize holds a page of maxPageSize with the IDs and disks of all nodes.
const maxRestoreSize = 8 << 20

var diskPattern = regexp.MustCompile(`^[\w-]{1,64}$`)

// handleBackup names the archive nodes, any of which may later save a match that is scheduled now. It omits
// deleted matches, so that no restore can delete a match. Pages need not be of one revision,
// because each record is restored by itself.
func (s *server) handleBackup(request *http.Request, _ string) (any, error) {
	if err := s.checkCatalogComplete(request.Context()); err != nil {
		return nil, err
	}
	matches, next, err := s.store.ScanMatches(request.Context(), request.URL.Query().Get("after"), scanPageSize)
	page := membership.MatchPage{Records: []cluster.MatchRecord{}, Next: next, ArchiveDisks: map[string]string{}}
	for _, report := range s.listArchiveReports() {
		page.ArchiveNodes = append(page.ArchiveNodes, report.ID)
	}
	for id, stored := range s.store.ListNodes() {
		if disk := stored.GetDisk(); disk != "" {
			page.ArchiveDisks[id] = disk
		}
		if s.store.IsRemovedArchive(id) {
			page.RemovedArchiveNodes = append(page.RemovedArchiveNodes, id)
		}
	}
	for _, match := range matches {
		if match.State != protocol.MatchDeleted && match.IsConfirmed() && !match.IsReleased() {
			match.OriginInstances = nil
			page.Records = append(page.Records, match.MatchRecord)
		}
	}
	return limitPageSize(page, getMatchID), err
}

// checkCatalogComplete returns an error while a saved match may lack a record.
func (s *server) checkCatalogComplete(ctx context.Context) error {
	startup, cancel := context.WithTimeout(ctx, 2*membership.LivenessTimeout)
	defer cancel()
	for !s.nodes.Load().knowsEveryNode() {
		if wait.Sleep(startup, refreshInterval) != nil {
			return errStarting
		}
	}
	if !s.store.HasQuorum() {
		return store.ErrNoQuorum
	}
	if err := s.refusedInstallations.checkArchivesAdmitted(); err != nil {
		return err
	}
	if len(s.catalog.ListUncomparedNodes()) >= nodeapi.Quorum && len(s.catalog.ListPendingNodes()) > 0 {
		_ = s.catalog.ImportMatches(ctx) // a node that fails stays uncompared
	}
	if uncompared := s.catalog.ListUncomparedNodes(); len(uncompared) >= nodeapi.Quorum {
		return protocol.Errorf(protocol.CodeUnavailable,
			"archive nodes %s may hold matches that the coordinators have not imported yet; wait for them, or start or remove them",
			strings.Join(uncompared, ", "))
	}
	return nil
}

func (s *server) handleRestore(request *http.Request, _ string) (any, error) {
	var page membership.MatchPage
	if err := httpapi.ReadJSON(request, maxRestoreSize, &page); err != nil {
		return nil, err
	}
	if !s.nodes.Load().knowsEveryNode() {
		return nil, errStarting
	}
	if ids := slices.Concat(page.ArchiveNodes, page.RemovedArchiveNodes); len(ids) > membership.MaxNodeCount || slices.Contains(ids, "") {
		return nil, protocol.Errorf(protocol.CodeBadRequest,
			"archive_nodes and removed_archive_nodes must have at most %d IDs, and no empty one", membership.MaxNodeCount)
	}
	for id, disk := range page.ArchiveDisks {
		if !diskPattern.MatchString(disk) {
			return nil, protocol.Errorf(protocol.CodeBadRequest, "archive_disks has the invalid disk %.80q for node %.80q", disk, id)
		}
	}
	if err := s.admitRefusedNodes(request.Context()); err != nil {
		return nil, err
	}
	if err := s.catalog.RestoreRemovals(request.Context(), page.RemovedArchiveNodes, page.ArchiveDisks); err != nil {
		return nil, err
	}
	if err := s.catalog.RegisterNodes(request.Context(), page.ArchiveNodes, page.ArchiveDisks); err != nil {
		return nil, err
	}
	s.refreshNodes()
	return s.catalog.RestoreMatches(request.Context(), page.Records)
}
