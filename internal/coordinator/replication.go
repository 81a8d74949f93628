package coordinator

import (
	"context"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
)

func (s *server) newDriver() *replication.Driver {
	return replication.NewDriver(replication.DriverConfig{
		Store: s.store, Nodes: s.archiveClient, Sender: replication.NewSender(s.archiveClient), Logger: s.logger,
		ListArchives: s.listArchiveReports, GetRank: s.getCoordinatorRank, RequestTimeout: closingTimeout,
		ImportAnswers: func(ctx context.Context, match store.Match, replicas []nodeapi.Replica) error {
			return s.catalog.ImportAnswers(ctx, match, replicas)
		},
		ListOrigins: func() []membership.Report { return s.nodes.Load().listReports(cluster.RoleOrigin) },
	})
}

func (s *server) newAuditor() *replication.Auditor {
	return &replication.Auditor{Config: replication.Config{
		Store: s.store, Nodes: s.archiveClient, Sender: s.driver.Sender, Logger: s.logger,
		ListArchives: s.listArchiveReports, GetRank: s.getCoordinatorRank,
		IsImporting: func() bool {
			return !s.nodes.Load().knowsEveryNode() || len(s.catalog.ListPendingNodes()) > 0
		},
		ListOrigins:         func() []cluster.NodeStatus { return s.nodes.Load().listReportingOrigins() },
		ExpireMatch:         s.expireMatch,
		ListUncomparedNodes: func() []string { return s.catalog.ListUncomparedNodes() },
		ChooseArchive: func(candidates []cluster.NodeStatus, match cluster.Assignment) (id string) {
			s.useSelector(func(selector *grant.Selector) { id = selector.ChooseArchive(candidates, match) })
			return id
		},
	}}
}
