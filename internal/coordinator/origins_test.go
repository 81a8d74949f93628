package coordinator

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestTakeoverAsksBothAReplacedOriginAndItsReplacement(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 4, Relays: 1, Archives: 3}, Config{})
	first := f.startMatch(0, "final")
	listOrigins := func(grantID string) []protocol.Endpoint {
		return testenv.Must(fetchReply[protocol.OriginList](f, 0, http.MethodGet, "/v1/matches/final/origins?grant_id="+grantID))(t).Origins
	}
	f.stopAndWaitUntilDead(first.Origins[0].Node)
	requireEqual(t, "origins after a request with another grant", listOrigins("other"), first.Origins)
	f.waitForCondition("one origin is added", func() bool { return len(listOrigins(first.ID)) == 3 })

	added := f.getRecord(0, "final").Origins[2]
	f.withState(func() { f.encoderStatus[added] = protocol.EncoderStatus{Epoch: 1, Publishing: true} })
	_, err := f.requestGrant("final")
	testenv.RequireErrorContains(t, err, "another encoder is publishing")

	f.withState(func() {
		f.encoderStatus[added], f.fenceError = protocol.EncoderStatus{Epoch: 1, ConnectedEpoch: 1, LastTimestamp: 1}, errors.New("no quorum")
		f.encoderStatus[first.Origins[1].Node] = f.encoderStatus[added]
	})
	testenv.RequireErrorContains(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/publish", nil), first.Origins[0].Node+" is unreachable")
}

func TestRecordGainsTheOriginThatReceivesItsMatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 3, Relays: 1}, Config{})
	f.startMatch(0, "final")
	record := f.getRecord(0, "final")
	other := slices.DeleteFunc([]string{"origin-0", "origin-1", "origin-2"}, func(id string) bool { return slices.Contains(record.Origins, id) })[0]
	f.agents[other].SetLoadSource(func() cluster.Load {
		return cluster.Load{Matches: []cluster.MatchLoad{{Match: "final", Key: record.Key(), Publishing: true}}}
	})
	f.waitForCondition("the record has "+other, func() bool { return slices.Contains(f.getRecord(0, "final").Origins, other) })
}

func TestMatchWhoseOriginsAreFullGetsOneWithRoom(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 4, Relays: 1}, Config{})
	first := f.startMatch(0, "final")
	setUtilization := func(id string, utilization float64) {
		f.agents[id].SetLoadSource(func() cluster.Load { return cluster.Load{Utilization: utilization} })
		f.waitForCondition(id+" reports its load", func() bool { return f.findNodeStatus(id).Load.Utilization == utilization })
	}
	countOrigins := func() int {
		return len(testenv.Must(fetchReply[protocol.OriginList](f, 0, http.MethodGet, "/v1/matches/final/origins?grant_id="+first.ID))(t).Origins)
	}
	ids := []string{"origin-0", "origin-1", "origin-2", "origin-3"}
	for _, id := range ids {
		setUtilization(id, 2)
	}
	f.stopAndWaitUntilDead(first.Origins[0].Node)
	f.waitForCondition("a full origin replaces the dead one", func() bool { return countOrigins() == 3 })
	requireEqual(t, "origin count while all are full", countOrigins(), 3)
	assigned := f.getRecord(0, "final").Origins
	setUtilization(slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(assigned, id) })[0], 0.5)
	requireEqual(t, "origin count once one has capacity", countOrigins(), 4)
}

func TestEncoderGetsOneReplacementForOriginsThatItCannotReach(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 4, Relays: 1}, Config{})
	first := f.startMatch(0, "final")
	countOrigins := func(query string) int {
		return len(testenv.Must(fetchReply[protocol.OriginList](f, 0, http.MethodGet, "/v1/matches/final/origins?"+query))(t).Origins)
	}
	const unreachable = "&unreachable=origin-0&unreachable=origin-1&unreachable=origin-2&unreachable=origin-3"
	requireEqual(t, "origin count for another grant", countOrigins("grant_id=other"+unreachable), 2)
	f.waitForCondition("one origin is added", func() bool { return countOrigins("grant_id="+first.ID+unreachable) == 3 })
	requireEqual(t, "origin count after a further request", countOrigins("grant_id="+first.ID+unreachable), 3)
}
