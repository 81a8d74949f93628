package archive

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startWithPictureAfterAPause returns a cluster that holds the live match m, and the presentation time of its last picture.
func startWithPictureAfterAPause(t *testing.T) (*testCluster, time.Duration) {
	const frameCount, pause = 5, 6 * time.Second
	c, config := startCluster(t, Config{}), testConfig
	config.ReorderDepth = 2
	writer := c.replicator.Open(c.grantEpoch("m", 0), config, 0, c.sentThrough, replicator.Hooks{
		OnSaved: func(protocol.Saved) {}, OnRefused: func(error) {}, OnFenced: func() {},
	})
	t.Cleanup(writer.Close)
	var expected time.Duration
	for sequence := uint32(1); sequence <= frameCount; sequence++ {
		frame := archivetest.NewFrame("m", 1, sequence)
		if sequence == frameCount-2 {
			frame.PresentationOffset, expected = pause, frame.Timestamp+pause
		}
		writer.Append(&frame)
	}
	c.waitForSummary(func(summary *record.Summary) bool { return summary.GetEpoch(1).Frames.Contains(frameCount) }, nodeIDs...)
	return c, expected
}

func TestFenceReturnsThePresentationTimeOfAPictureAfterAPause(t *testing.T) {
	c, expected := startWithPictureAfterAPause(t)
	if last := testenv.Must(c.fenceEpoch("m"))(t); last != protocol.ToMicroseconds(expected) {
		t.Errorf("the last timestamp is %v; expected %v", last.Duration(), expected)
	}
}
