package coordinator

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// BenchmarkComputeQuality spreads 2,000 matches and 300,000 viewers over 120 relays, each match on six.
func BenchmarkComputeQuality(b *testing.B) {
	const relayCount, matchCount, matchesPerRelay = 120, 2000, 100
	table := &nodeTable{reports: map[string]membership.Report{}, byRole: map[cluster.Role][]cluster.NodeStatus{}, readyCounts: map[cluster.Role]int{}}
	viewing := cluster.Viewing{FrameCount: 7000, FreezeCount: 3, FrozenMillis: 2500, JoinCount: 4, JoinMicros: 90_000}
	viewing.LevelMillis[0], viewing.LevelMillis[2] = 230_000, 20_000
	for relayIndex := range relayCount {
		report := membership.Report{ReceivedAt: clock.Now() + time.Hour} // never stale
		report.Node = cluster.Node{ID: fmt.Sprint("relay-", relayIndex), Role: cluster.RoleRelay, Live: true}
		for index := range matchesPerRelay {
			match := fmt.Sprint("match-", (relayIndex*matchesPerRelay+index)%matchCount)
			report.Load.Matches = append(report.Load.Matches, cluster.MatchLoad{Match: match, ViewerCount: 25, Parent: "origin-1", Viewing: new(viewing)})
		}
		table.reports[report.ID] = report
	}
	table.buildIndexes()
	for b.Loop() {
		if _, byMatch := table.computeQuality(); len(byMatch) != matchCount {
			b.Fatalf("match count = %d, expected %d", len(byMatch), matchCount)
		}
	}
	b.ReportMetric(float64(len(testenv.Must(json.Marshal(table.reports["relay-0"].NodeStatus))(b))), "heartbeat-bytes")
	b.ReportMetric(float64(len(testenv.Must(json.Marshal(viewing))(b))), "viewing-bytes")
}
