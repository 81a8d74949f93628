//go:build knownbugs

package fanout

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugBP128WaitingViewersAreNotCheckedAtTheFirstKeyframe(t *testing.T) {
	e := newAdmissionEngine(Config{MaxEgressMbps: 100})
	source := testSource{stream: e.NewStream(testMatch, StreamHooks{})}
	source.stream.ExpectBitrate(2500)
	sessions := e.admitViewers(protocol.Subscribe{Match: testMatch}, 1000)
	source.cursor.Epoch = 1
	source.stream.SetConfig(protocol.StreamConfig{Epoch: 1, Codec: "vp8", BitrateKbps: 2500})
	source.appendFrame(protocol.Keyframe, 495_000) // which needs almost 4 Mbit/s
	e.selectBurstingStream()
	viewerCount := 0
	for _, s := range sessions {
		if !s.isRateAssumed || s.confirmCapacity() == nil {
			viewerCount++
		}
	}
	var failures []string
	if viewerCount > 26 {
		failures = append(failures, fmt.Sprint(viewerCount, " viewers get the keyframe where 25 fit"))
	}
	knownbug.Bug{ID: "BP128", Symptom: "viewers get the keyframe"}.ExpectFailures(t, failures)
}
