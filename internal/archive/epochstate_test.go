package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestEpochContinuesInMidGOPIfOnlyOneVoterHoldsTheSavedFrames(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 2).waitForState("[{1 2}]")
	c.cutPower("c")
	w.appendFrames(3, 14).waitForState("[{1 14}]").Close()
	c.cutPower("a")
	c.restorePower("c")
	c.openWriter(w.assignment, 14).appendFrames(15, 17).waitForState("[{15 17}]")
}

func TestEndFencesTheLaterFramesOfAnOpenWriter(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 2).waitForState("[{1 2}]")
	c.openWriter(w.assignment, 2).finishMatch(2)
	w.appendFrames(3, 3).waitForState("[{1 2}] fenced")
}

// The nodes were restored to frame 5. The encoder has got Saved through frame 25 since the backup.
func TestEncoderThatOutlivesARestoreRevealsItsLostFrames(t *testing.T) {
	t.Parallel()
	for epoch, expected := range map[uint32]string{
		1: "map[1:[{1 5} {31 35}]] [{1 6 30 lost}] data_loss",
		2: "map[1:[{1 5}] 2:[{31 35}]] [{2 1 30 lost}] data_loss",
	} {
		t.Run(fmt.Sprint("epoch_", epoch), func(t *testing.T) {
			c := startCluster(t, Config{})
			w := c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]")
			w.Close()
			c.waitForRepair("m", 5, nodeIDs...)
			if epoch == 2 {
				c.isDriverPaused.Store(true) // the backup of the nodes lacks that grant
				w.assignment = c.grantEpoch("m", 0)
				c.isDriverPaused.Store(false)
			}
			c.cutPower(nodeIDs...)
			c.restorePower(nodeIDs...)
			c.waitForDecision("m", nodeIDs...)
			c.openWriter(w.assignment, 25).appendFrames(31, 35).waitForState("[{31 35}]")
			c.requireReplay("m", expected)
		})
	}
}

// The audio runs first ahead of the video, and then behind it.
func TestStateOfAnEpochWithSoundHasItsLastKeyframeAndBothTracks(t *testing.T) {
	a := startCluster(t, Config{}).nodes["a"]
	descriptor := &record.Descriptor{Config: testConfig}
	descriptor.Config.Audio = protocol.AudioConfig{Codec: "opus", SampleRate: 48000, ChannelCount: 2}
	start := record.NewEpoch("m", 1, descriptor)
	records := []record.Record{start}
	for index, milliseconds := range []int{0, 1500, 1000, 3000, 2000, 6000} {
		frame := record.NewMarker(record.TypeFrame, "m", protocol.FrameID{Epoch: 1, Sequence: uint32(index + 1)})
		if frame.Timestamp = time.Duration(milliseconds) * time.Millisecond; index == 1 || index >= 4 {
			frame.Kind = protocol.Audio
		}
		records = append(records, frame)
	}
	testenv.RequireNoError(t, a.store.Merge(t.Context(), records...))
	for savedThrough, expected := range map[uint32][2]uint32{2: {1, 1}, 3: {3, 2}, 5: {4, 4}, 6: {4, 4}} {
		start.Sequence = savedThrough + 1
		state := a.readEpochState(t.Context(), &start)
		if actual := [2]uint32{state.Keyframe, state.Boundaries[1].Sequence}; actual != expected {
			t.Errorf("through frame %d, the keyframe and the other track's last frame are %v; expected %v", savedThrough, actual, expected)
		}
	}
}
