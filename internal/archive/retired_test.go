package archive

import ()

/* UNPORTED
func TestRetiredNodeCastsNoVoteWithAnEmptyDiskAndLearnsOfDeletion(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	testenv.RequireNoError(t, d.publishMatch("m").Finish(t.Context()))
	granted := testenv.Must(d.listRecords("all"))(t)[0]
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
	if replica := queryReplica(); replica.Node != retired.id || replica.Trust != record.TrustNone {
		t.Errorf("the replica on the empty disk is %+v; expected no trust", replica)
	}
	testenv.RequireNoError(t, d.callAPI(http.MethodDelete, "/v1/matches/m", nil))
	testenv.WaitUntil(t, testTimeout, func() error {
		if replica := queryReplica(); !replica.Summary.Deleted {
			return fmt.Errorf("the replica is %+v; expected a tombstone", replica)
		}
		return nil
	})
}
*/
