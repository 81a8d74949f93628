package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestLiveMatchAdoptsArchiveNodesThatStartLater(t *testing.T) {
	t.Parallel()
	// Only a live match adopts archive nodes, and these encoders are silent while the nodes start.
	d := startDeploymentWithoutArchives(t, Config{}, time.Hour)
	writeFrames := func(publisher *client.Publisher, first, last uint32) {
		for sequence := first; sequence <= last; sequence++ {
			frame := archivetest.NewFrame("m", 1, sequence)
			testenv.Must(publisher.WriteFrame(client.EncodedFrame{Kind: frame.Kind, Timestamp: frame.Timestamp, Payload: frame.Payload[:1]}))(t)
		}
	}
	publishers := map[string]*client.Publisher{}
	for id, frameCount := range map[string]uint32{"buffered": 10, "evicted": protocol.MaxResendFrameCount + 20, "unmarked": 10} {
		testenv.WaitUntil(t, testTimeout, func() (err error) {
			publishers[id], err = d.client.Publish(t.Context(), id, client.PublishOptions{Config: testConfig})
			return err
		})
		defer publishers[id].Close()
		if !publishers[id].Grant().Unrecorded {
			t.Fatalf("the grant of %s has archive nodes", id)
		}
		writeFrames(publishers[id], 1, frameCount)
	}
	d.addInitialArchives()
	d.waitForReplay("buffered", "10 frames, gaps [], EOF")
	writeFrames(publishers["buffered"], 11, 20)
	testenv.RequireNoError(t, publishers["buffered"].Finish(t.Context()))
	d.waitForReplay("buffered", "20 frames, gaps [], EOF")

	d.waitForReplay("evicted", fmt.Sprint(protocol.MaxResendFrameCount, " frames, gaps [{1 1 20 false}], EOF"))

	// Only the coordinators learn of this End, as when a publish request finds it on an origin that has not saved it.
	d.waitForReplay("unmarked", "10 frames, gaps [], EOF")
	match, _, err := d.originRuntime.Membership.LookupMatch(t.Context(), "unmarked")
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, d.originRuntime.Membership.EndMatch(t.Context(), match.Key(), protocol.FrameID{Epoch: 1, Sequence: 15}))
	d.stopNode("relay-0") // it has cached the live record
	d.startRelay()
	d.waitForReplay("unmarked", "10 frames, gaps [{1 11 15 false}], EOF")
}

func (d *deployment) waitForReplay(id, expected string) {
	d.t.Helper()
	testenv.WaitUntil(d.t, testTimeout, func() error {
		var gaps []protocol.ReplayGap
		reader, err := d.client.Replay(d.t.Context(), id, client.ReplayOptions{OnGap: func(gap protocol.ReplayGap) { gaps = append(gaps, gap) }})
		if err != nil {
			return err
		}
		defer reader.Close()
		frameCount := 0
		for _, err = reader.ReadFrame(); err == nil; _, err = reader.ReadFrame() {
			frameCount++
		}
		if actual := fmt.Sprintf("%d frames, gaps %v, %v", frameCount, gaps, err); actual != expected {
			return fmt.Errorf("replay of %s is %q; expected %q", id, actual, expected)
		}
		return nil
	})
}
