package coordinator

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestNewMatchGetsASilentArchiveNodeOnlyAfterStartup(t *testing.T) {
	ids := []string{"a", "b", "c"}
	testenv.RequireErrorContains(t, new(nodeTable).checkChosenArchives(ids), errStarting.Error())
	testenv.RequireNoError(t, (&nodeTable{complete: true}).checkChosenArchives(ids))
}

// The restored coordinator has forgotten that archive-0 was removed, and is in contact with no archive node.
func TestMatchThatStartsInAnArchiveOutageGetsOnlyHeardVoters(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 4}, Config{})
	f.stopAndWaitUntilDead("archive-0")
	f.stopNodes("coordinator-0")
	restoreDisk := f.backUpDisk(0)
	f.startNodes("coordinator-0")
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodDelete, "/v1/nodes/archive-0?accept_data_loss=true"))
	remaining := []string{"archive-1", "archive-2", "archive-3"}
	f.stopNodes(append([]string{"coordinator-0"}, remaining...)...)
	restoreDisk()
	f.startNodes("coordinator-0")
	const matchCount = 20
	for index := range matchCount {
		grant := f.startMatch(0, fmt.Sprint("match-", index))
		requireEqual(t, "unrecorded", grant.Unrecorded, false)
		requireEqual(t, "ledgers", f.getRecord(0, grant.Match).Ledgers, cluster.LedgerSet{})
	}

	f.startNodes(remaining...)
	for _, id := range remaining {
		health := &cluster.ArchiveHealth{Process: "process of " + id, Disk: "disk of " + id}
		f.agents[id].SetLoadSource(func() cluster.Load { return cluster.Load{Archive: health} })
	}
	for index := range matchCount {
		id := fmt.Sprint("match-", index)
		f.waitForCondition(id+" has a ledger", func() bool { return !f.getRecord(0, id).Ledgers.IsEmpty() })
		for _, ledger := range f.getRecord(0, id).Ledgers.Open {
			voters := slices.DeleteFunc(ledger.Members, func(member cluster.Member) bool { return member.Process == "" })
			if len(voters) < cluster.QuorumSize || slices.ContainsFunc(voters, func(voter cluster.Member) bool { return voter.Node == "archive-0" }) {
				t.Errorf("%s has the voters %v; expected two or three of %v", id, voters, remaining)
			}
		}
	}
}
