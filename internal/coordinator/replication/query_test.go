package replication

import (
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestUnansweredCopyIsUnknown(t *testing.T) {
	var failureCount atomic.Int32
	auditor, _ := newAuditorOfEndedMatch(t, cluster.DecidedEpoch{Frames: record.RangeSet{{First: 1, Last: 9}}}, func(replica *nodeapi.Replica) {
		if replica.Node == "c" && failureCount.Add(-1) >= 0 {
			replica.Node = ""
		}
	})
	reports := make([]membership.Report, nodeapi.ReplicaCount)
	for index, id := range []string{"a", "b", "c"} {
		reports[index].Node = cluster.Node{ID: id, Role: cluster.RoleArchive, Live: true}
	}
	auditor.ListArchives = func() []membership.Report { return reports }
	auditor.IsImporting = func() bool { return false }
	auditor.ListUncomparedNodes = func() []string { return nil }
	runAudit := func(failedQueryCount int32) *cluster.ReplicationStatus {
		failureCount.Store(failedQueryCount)
		testenv.Must(auditor.auditMatches(t.Context(), auditor.formatNodeStates()))(t)
		return auditor.GetStatus()
	}

	if status := runAudit(1); status == nil || status.UnderReplicatedCount != 0 {
		t.Errorf("after one failed query, status = %+v; expected no under-replicated match", status)
	}
	if status := runAudit(1000); status != nil {
		t.Errorf("while a live node does not answer, status = %+v; expected nil", status)
	}
	testenv.RequireCode(t, auditor.CheckRemoval(t.Context(), "a", map[string]bool{}), protocol.CodeUnavailable)
	reports[2].Live = false
	if status := runAudit(1000); status == nil || status.UnderReplicatedCount != 1 {
		t.Errorf("while a node is down, status = %+v; expected 1 under-replicated match", status)
	}
	testenv.RequireCode(t, auditor.CheckRemoval(t.Context(), "a", map[string]bool{}), protocol.CodeBadRequest)
}
