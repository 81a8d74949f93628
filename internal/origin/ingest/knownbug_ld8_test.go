//go:build knownbugs

package ingest

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugLD8ResentFrameWithAnotherPayloadIsSaved(t *testing.T) {
	t.Parallel()
	r := new(recorder)
	match := NewMatch("origin-0", r)
	publishKeyframe := func(payload byte) error {
		encoder := testenv.Must(match.Connect(0, r, testAssignment, &protocol.Publish{}))(t)
		testenv.RequireNoError(t, match.HandleMessage(0, encoder, &protocol.Activate{}))
		chunk := newChunk(protocol.Keyframe, 1, 0)
		chunk.Data = []byte{payload}
		return match.HandleMessage(0, encoder, chunk)
	}
	testenv.RequireNoError(t, publishKeyframe(1))
	var failures []string
	if publishKeyframe(2) == nil {
		failures = append(failures, fmt.Sprint("the archive gets two payloads as frames ", r.saved))
	}
	knownbug.Bug{ID: "LD8", Symptom: `as frames \[1 1\]$`}.ExpectFailures(t, failures)
}
