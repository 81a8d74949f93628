//go:build knownbugs

package coordinator

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// The encoder and its active origin are cut from the coordinators and from the standby, to which it had connected.
func TestKnownBugLD366StandbyThatHasLostTheEncoderPermitsATakeover(t *testing.T) {
	evidence := grant.Evidence{Origins: []grant.OriginEvidence{
		{ID: "active"}, {ID: "standby", Live: true, Status: &protocol.EncoderStatus{Epoch: 1, ConnectedEpoch: 1}},
	}}
	var failures []string
	if grant.CheckEncoderAbsent(cluster.Assignment{Match: "final", Epoch: 1}, evidence) == nil && hasConnectedOrigin(evidence, 1) {
		failures = append(failures, "the takeover does not ask the archive nodes")
	}
	knownbug.Bug{ID: "LD366", Symptom: "does not ask the archive nodes$"}.ExpectFailures(t, failures)
}
