//go:build knownbugs

package ingest

import (
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The closed stream's node reaches a coordinator only after the encoder's next connection has won the match on another node.
func TestKnownBugLD321ClosedStreamOnANodeWithALongerOutageIsRefused(t *testing.T) {
	var isGranted atomic.Bool
	closedResult := startPublishing(t, acceptInOutage(t, true), func(bool) error {
		if isGranted.Load() {
			return protocol.Errorf(protocol.CodeEncoderActive, "another encoder is publishing")
		}
		return errNoQuorum
	})
	connectedResult := startPublishing(t, acceptInOutage(t, false), func(isGrantRequest bool) error {
		if !isGrantRequest {
			return nil
		}
		isGranted.Store(true)
		return protocol.Errorf(protocol.CodeMatchEnded, "stands for a grant, because the test has no origin")
	})
	testenv.RequireCode(t, <-connectedResult, protocol.CodeMatchEnded)
	var failures []string
	if err := <-closedResult; err != nil {
		failures = append(failures, "the closed stream's frames are discarded: "+err.Error())
	}
	knownbug.Bug{ID: "LD321", Symptom: "discarded: encoder_active"}.ExpectFailures(t, failures)
}
