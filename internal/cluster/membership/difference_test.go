package membership

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func drawMatchLoad(t *rapid.T) cluster.MatchLoad {
	return cluster.MatchLoad{
		Match: rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "match"), ViewerCount: rapid.Int().Draw(t, "viewerCount"),
		LastTimestamp: rapid.Make[protocol.Microseconds]().Draw(t, "timestamp"),
		Viewing:       rapid.Make[*cluster.Viewing]().Draw(t, "viewing"), // has every field, also those of later changes
		Archives:      rapid.SampledFrom([][]string{nil, nil, nil, {"x"}}).Draw(t, "archives"),
	}
}

// deliverHeartbeat passes heartbeat through JSON. If registry accepts it, its report must have the matches expected.
func deliverHeartbeat(t *rapid.T, registry *Registry, heartbeat *Heartbeat, expected []cluster.MatchLoad) (HeartbeatReply, error) {
	var decoded Heartbeat
	if encoded, err := json.Marshal(heartbeat); err != nil || json.Unmarshal(encoded, &decoded) != nil {
		t.Fatalf("cannot encode %+v: %v", heartbeat, err)
	}
	reply, err := registry.HandleHeartbeat(time.Second, &decoded)
	if err != nil {
		return reply, err
	}
	if actual := registry.ListReports()[0].Load.Matches; len(actual)+len(expected) > 0 && !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the registry has the matches %+v, expected %+v", actual, expected)
	}
	return reply, nil
}

func TestLostLateAndRepeatedDifferencesNeverGiveAWrongReport(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		registry, encoder, instance := NewRegistry(0, "coordinator", 1, 12), &HeartbeatEncoder{}, uint64(1)
		var repetitions []func()
		sendHeartbeat := func(t *rapid.T) {
			heartbeat := buildHeartbeat("relay", instance)
			heartbeat.Load.Matches = rapid.SliceOfN(rapid.Custom(drawMatchLoad), 0, 4).Draw(t, "matches")
			fault := rapid.SampledFrom([]string{"", "", "", "lost request", "lost reply"}).Draw(t, "fault")
			_, err := encoder.SendHeartbeat(*heartbeat, func(encoded *Heartbeat) (reply HeartbeatReply, err error) {
				repetitions = append(repetitions, func() { _, _ = deliverHeartbeat(t, registry, encoded, heartbeat.Load.Matches) })
				if fault != "lost request" {
					reply, err = deliverHeartbeat(t, registry, encoded, heartbeat.Load.Matches)
				}
				if fault != "" {
					return HeartbeatReply{}, context.DeadlineExceeded
				}
				return reply, err
			})
			// The registry refuses a process with CodeBadRequest once a late heartbeat of its predecessor has replaced it.
			if fault == "" && err != nil && (instance == 1 || protocol.AsError(err).Code != protocol.CodeBadRequest) {
				t.Fatalf("a heartbeat without a fault failed: %v", err)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send":       sendHeartbeat,
			"send again": sendHeartbeat,
			"repeat": func(t *rapid.T) {
				if len(repetitions) > 0 {
					repetitions[rapid.IntRange(0, len(repetitions)-1).Draw(t, "index")]()
				}
			},
			"restart": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "isCoordinator") {
					registry = NewRegistry(0, "coordinator", 2, 12)
				} else {
					encoder, instance = &HeartbeatEncoder{}, instance+1
				}
			},
		})
	})
}

func TestHeartbeatIsADifferenceOnlyAfterItsBaseWasConfirmed(t *testing.T) {
	heartbeat, encoder := buildHeartbeat("relay", 1), &HeartbeatEncoder{}
	for index := range 100 {
		heartbeat.Load.Matches = append(heartbeat.Load.Matches, cluster.MatchLoad{
			Match: fmt.Sprint("match-", index), ViewerCount: 25, Parent: "origin-1", Viewing: &cluster.Viewing{FrameCount: 7000},
		})
	}
	measureHeartbeat := func(isConfirmed bool) (size int) {
		testenv.Must(encoder.SendHeartbeat(*heartbeat, func(encoded *Heartbeat) (reply HeartbeatReply, _ error) {
			if size = len(testenv.Must(json.Marshal(encoded))(t)); isConfirmed {
				reply.Sequence = encoded.Sequence
			}
			return reply, nil
		}))(t)
		return size
	}
	first, unconfirmed, confirmed := measureHeartbeat(false), measureHeartbeat(true), measureHeartbeat(true)
	if unconfirmed != first || confirmed > first/3 {
		t.Errorf("heartbeats of %d, %d and %d bytes; expected only the last to be a small difference", first, unconfirmed, confirmed)
	}
}

func FuzzApplyDifference(f *testing.F) {
	base := []cluster.MatchLoad{{Match: "a", Viewing: &cluster.Viewing{}}, {Match: "b"}}
	f.Add(computeDifference(base[:1], base).Entries)
	f.Fuzz(func(t *testing.T, entries []byte) {
		difference := MatchDifference{Entries: entries, Added: base[1:]}
		if matches, _ := difference.applyDifference(base); len(matches) > len(base)+1 {
			t.Errorf("%d matches from a base of %d and 1 added", len(matches), len(base))
		}
	})
}

// Each deletion makes every node fetch the whole registry.
func TestRelaysThatStoppedInTurnAreForgottenTogether(t *testing.T) {
	const stoppedCount = 60
	registry, generations := NewRegistry(0, "coordinator", 1, 12), map[uint64]bool{}
	for now := time.Duration(0); now < deadRelayRetention+2*deletionInterval; now += time.Second {
		if now < stoppedCount*time.Second {
			testenv.Must(registry.HandleHeartbeat(now, buildHeartbeat(now.String(), 1)))(t)
		}
		generations[testenv.Must(registry.HandleHeartbeat(now, buildHeartbeat("running", 1)))(t).Version.Generation] = true
	}
	if nodeCount := len(registry.ListReports()); nodeCount != 1 || len(generations) > 3 {
		t.Errorf("%d nodes remain after %d generations; expected 1 after at most 3", nodeCount, len(generations))
	}
}
