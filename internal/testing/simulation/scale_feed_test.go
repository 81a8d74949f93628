package simulation

import (
	"bytes"
	"crypto/sha512"
	"encoding/base64"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/protocol"
)

// scaleFeed is one coordinator and the relays that follow its snapshots. They decode each update once for all.
type scaleFeed struct {
	registry *membership.Registry
	log      *snapshot.Log
	relays   []*scaleNode
	version  membership.Version
	received *snapshot.Snapshot
	relaySet *topology.RelaySet
}

func newScaleFeed(generation uint64) *scaleFeed {
	return &scaleFeed{
		registry: membership.NewRegistry(0, "coordinator", generation, topology.DefaultFanout),
		log:      snapshot.NewLog(generation),
	}
}

func (f *scaleFeed) publishSnapshot(now time.Duration, assignments map[string]cluster.Assignment) {
	current, viewerCounts := &snapshot.Snapshot{Matches: map[string]snapshot.Match{}}, map[string]int{}
	for _, report := range f.registry.ListReports() {
		if report.Role == cluster.RoleRelay {
			current.AddRelay(&report).Unusable = !report.Live
			for _, load := range report.Load.Matches {
				viewerCounts[load.Match] += load.ViewerCount
			}
		}
	}
	for id := range assignments {
		signature := sha512.Sum512([]byte(id))
		current.Matches[id] = snapshot.Match{Route: base64.RawURLEncoding.EncodeToString(signature[:]), MatchInfo: protocol.MatchInfo{
			Match: id, State: protocol.MatchLive, Epoch: 1, ViewerCount: viewerCounts[id],
			Quality: &protocol.Quality{FrameRate: 30 - 1/(now.Seconds()+float64(signature[0]))},
		}}
	}
	if err := f.log.Append(current); err != nil {
		panic(err)
	}
}

func (f *scaleFeed) deliverUpdate(now time.Duration) {
	encoded, _ := f.log.GetUpdate(snapshot.Request{Version: f.version})
	if encoded == nil {
		return
	}
	update, err := snapshot.DecodeUpdate(bytes.NewReader(encoded))
	if err == nil {
		f.received, err = update.Apply(f.received)
	}
	if err != nil {
		panic(err)
	}
	f.version, f.relaySet = update.Version, topology.NewRelaySet(f.received.ListReports(), f.relaySet)
	for _, relay := range f.relays {
		relay.placer.Update(now, f.relaySet, topology.EveryRelay)
		relay.controlBytes += len(encoded)
	}
}
