package archive

import (
	"fmt"
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestRetiredNodeCastsNoVoteWithAnEmptyDiskAndLearnsOfDeletion(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	encoder := d.publishMatch("m")
	granted := cluster.MatchRecord{Assignment: testenv.Must(auth.NewInsecure().VerifyAssignment(auth.PurposeGrant, encoder.Grant().Signed))(t)}
	testenv.RequireNoError(t, encoder.Finish(t.Context()))
	d.addArchive()
	d.waitForFullReplication()
	retired := d.archives[0]
	testenv.RequireNoError(t, d.callAPI(http.MethodPost, "/v1/nodes/"+retired.id+"/decommission", nil))
	testenv.WaitUntil(t, testTimeout, func() error {
		var match cluster.MatchRecord
		err := d.callAPI(http.MethodGet, "/v1/matches/m/assignment", &match)
		if err == nil && len(match.RetiredArchives) == 0 {
			return fmt.Errorf("the replica set is %+v", match.ReplicaSet)
		}
		return err
	})
	nodes := nodeapi.NewClient(d.originRuntime.Membership.View, nil)
	defer nodes.Close()
	queryReplica := func() nodeapi.Replica { // with the replica set of the grant, which a standby origin still has
		replicas := nodes.QueryReplicas(t.Context(), []cluster.MatchRecord{granted}, map[string]bool{})
		return nodeapi.FindReplica(replicas[0], retired.id)
	}

	d.cutPower(retired)
	retired.disk = archivetest.NewDisk()
	d.startArchive(retired)
	d.waitForFullReplication()
	if replica := queryReplica(); replica.Node != retired.id || granted.Ledgers.GetLast().IsVoter(replica.Node, replica.Process) ||
		granted.Ledgers.GetLast().FindMember(retired.id).HasVotesOn(replica.Disk) {
		t.Errorf("the replica on the empty disk is %+v; expected no voter of the grant", replica)
	}
	testenv.RequireNoError(t, d.callAPI(http.MethodDelete, "/v1/matches/m", nil))
	testenv.WaitUntil(t, testTimeout, func() error {
		if replica := queryReplica(); !replica.Summary.Deleted {
			return fmt.Errorf("the replica is %+v; expected a tombstone", replica)
		}
		return nil
	})
}
