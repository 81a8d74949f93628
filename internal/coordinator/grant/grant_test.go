package grant

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var (
	current = cluster.Assignment{Match: "final", Epoch: 2, TimestampBase: 10e6, ReplicaSet: cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}}

	publishing  = OriginEvidence{Live: true, Status: &protocol.EncoderStatus{Epoch: 2, Publishing: true}}
	stopped     = OriginEvidence{Live: true, Status: &protocol.EncoderStatus{Epoch: 2, LastTimestamp: 30e6}}
	restarted   = OriginEvidence{Live: true, Status: &protocol.EncoderStatus{Epoch: 2}}
	unreachable = OriginEvidence{Live: true}
	dead        = OriginEvidence{}
)

func buildEvidence(origins ...OriginEvidence) Evidence { return Evidence{Origins: origins} }

func (e Evidence) withGrantAge(age time.Duration) Evidence {
	e.GrantAge, e.GrantAgeKnown = age, true
	return e
}

func (e Evidence) withArchived(timestamp time.Duration) Evidence {
	e.ArchivedTimestamp, e.ArchivesAnswered = timestamp, true
	return e
}

func TestCheckEncoderAbsent(t *testing.T) {
	for name, test := range map[string]struct {
		evidence Evidence
		expected protocol.ErrorCode
	}{
		"one origin is in contact with the encoder": {buildEvidence(unreachable, publishing), protocol.CodeEncoderActive},
		"the encoder is connecting":                 {buildEvidence(restarted, restarted).withGrantAge(time.Second), protocol.CodeEncoderActive},
		"the encoder never connected":               {buildEvidence(restarted, restarted).withGrantAge(ConnectGrace), ""},
		"the encoder crashed at once":               {buildEvidence(stopped, restarted).withGrantAge(time.Second), ""},
		"one origin is partitioned":                 {buildEvidence(unreachable, stopped), ""},
		"a heartbeat contradicts":                   {buildEvidence(OriginEvidence{Live: true, ReportedPublishing: true}, restarted), protocol.CodeUnavailable},
		"the coordinator is partitioned":            {buildEvidence(unreachable, dead), protocol.CodeUnavailable},
		"both origins are dead":                     {buildEvidence(dead, dead), ""},
	} {
		t.Run(name, func(t *testing.T) { testenv.RequireCode(t, CheckEncoderAbsent(current, test.evidence), test.expected) })
	}
}

func TestTimestampBaseExceedsAllEvidence(t *testing.T) {
	for last, evidence := range map[time.Duration]Evidence{
		10 * time.Second: buildEvidence(restarted).withArchived(0),
		30 * time.Second: buildEvidence(stopped).withArchived(20 * time.Second),
		40 * time.Second: buildEvidence(stopped).withArchived(40 * time.Second),
		70 * time.Second: buildEvidence(stopped).withGrantAge(time.Minute),
	} {
		next := testenv.Must(PlanNextEpoch(current, evidence))(t)
		if next.Epoch != 3 || next.TimestampBase.Duration() != last+timestampMargin {
			t.Errorf("next = %+v, expected epoch 3 from %v", next, last+timestampMargin)
		}
		if overtaken := IsBaseOvertaken(next, buildEvidence(stopped)); overtaken != (last < 30*time.Second) {
			t.Errorf("IsBaseOvertaken = %v for base %v and a frame at 30s", overtaken, next.TimestampBase.Duration())
		}
	}
	_, err := PlanNextEpoch(current, buildEvidence(restarted))
	testenv.RequireCode(t, err, protocol.CodeUnavailable)
}

func TestEpochExceedsWhatOriginsHaveSeen(t *testing.T) {
	evidence := buildEvidence(OriginEvidence{Status: &protocol.EncoderStatus{Epoch: 7}}).withArchived(0)
	if next := testenv.Must(PlanNextEpoch(current, evidence))(t); next.Epoch != 8 {
		t.Errorf("epoch = %d, expected 8", next.Epoch)
	}
}

func buildNodes(count int) (nodes []cluster.NodeStatus) {
	for index := range count {
		nodes = append(nodes, cluster.NodeStatus{Node: cluster.Node{ID: fmt.Sprint(index), Live: true}, Ready: true})
	}
	return nodes
}

func TestStandbysOfOneOriginAreSpreadEvenly(t *testing.T) {
	selector, pairCounts := NewSelector(), map[[2]string]int{}
	for range 4 * 3 * 10 {
		pairCounts[[2]string(selector.ChooseOrigins(buildNodes(4), nil))]++
	}
	for pair, count := range pairCounts {
		if count != 10 {
			t.Errorf("origins %v have %d matches, expected 10", pair, count)
		}
	}
}

func TestUnhealthyArchivesAreChosenLast(t *testing.T) {
	nodes := buildNodes(4)
	nodes[0].Live, nodes[1].Load.Archive = false, &cluster.ArchiveHealth{Error: "disk is full"}
	if ids := NewSelector().ChooseArchives(nodes, nil); !slices.Equal(ids, []string{"2", "3", "1"}) {
		t.Errorf("archives = %v, expected [2 3 1]", ids)
	}
}
