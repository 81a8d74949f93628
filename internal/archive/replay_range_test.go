package archive

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// listSkewedFrames returns 6 s of both tracks at 10 frames per second, with a keyframe each second.
// The audio is published audioLead before the video of its time, except before the first keyframe.
func listSkewedFrames(audioLead time.Duration) (frames []protocol.Frame) {
	for index := range 60 {
		video := protocol.FrameHeader{Kind: protocol.T0, Timestamp: time.Duration(index) * 100 * time.Millisecond}
		if index%10 == 0 {
			video.Kind = protocol.Keyframe
		}
		audio := protocol.FrameHeader{Kind: protocol.Audio, Timestamp: video.Timestamp}
		frames = append(frames, protocol.Frame{FrameHeader: video, Payload: []byte{1}}, protocol.Frame{FrameHeader: audio, Payload: []byte{0xfc, 1}})
	}
	getSendTime := func(frame protocol.Frame) time.Duration {
		if frame.Kind == protocol.Audio {
			return frame.Timestamp - audioLead
		}
		return frame.Timestamp
	}
	slices.SortStableFunc(frames[1:], func(a, b protocol.Frame) int { return cmp.Compare(getSendTime(a), getSendTime(b)) })
	var cursor protocol.Cursor
	for index := range frames {
		frames[index].FrameID = protocol.FrameID{Epoch: 1, Sequence: uint32(index + 1)}
		frames[index].Reference = cursor.GetReference(frames[index].Kind)
		cursor.Advance(&frames[index].FrameHeader)
	}
	return frames
}

// startWithFrames returns a cluster without repair whose live match m has frames on each of ids.
func startWithFrames(t *testing.T, frames []protocol.Frame, ids ...string) *testCluster {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.arePeersCut.Store(true)
	start := &record.Descriptor{Config: testConfig, HadLedgers: true, Nonce: c.grantEpoch("m", 0).Nonce}
	start.Config.Epoch, start.Config.Audio = 1, protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 1}
	for _, id := range nodeIDs {
		testenv.RequireNoError(t, c.nodes[id].store.MergeMatches(t.Context(), []cluster.MatchRecord{c.getMatch("m")}))
		testenv.RequireNoError(t, c.nodes[id].store.Merge(t.Context(), record.NewEpoch("m", 1, start)))
	}
	c.mergeFrames(frames, ids...)
	return c
}

func (c *testCluster) mergeFrames(frames []protocol.Frame, ids ...string) {
	var records []record.Record
	for _, frame := range frames {
		records = append(records, record.Record{Type: record.TypeFrame, Match: "m", Frame: frame})
	}
	for _, id := range ids {
		testenv.RequireNoError(c.t, c.nodes[id].store.Merge(c.t.Context(), records...))
	}
}

// replayRange returns the first frame of a replay with audio, and those of saved in the range that it lacks.
func (c *testCluster) replayRange(saved []protocol.Frame, from, to time.Duration) (first protocol.FrameHeader, missing []protocol.Frame, err error) {
	missing = slices.DeleteFunc(slices.Clone(saved), func(frame protocol.Frame) bool { return frame.Timestamp < from || frame.Timestamp > to })
	reader, err := c.client.Replay(c.t.Context(), "m", client.ReplayOptions{From: from, To: to, Audio: true})
	if err != nil {
		return first, missing, err
	}
	defer reader.Close()
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return first, missing, nil
		} else if err != nil {
			return first, missing, err
		}
		first = cmp.Or(first, frame.FrameHeader)
		missing = slices.DeleteFunc(missing, func(other protocol.Frame) bool { return other.FrameID == frame.FrameID })
	}
}

func TestRangeHasEveryFrameOfBothTracks(t *testing.T) {
	t.Parallel()
	for _, audioLead := range []time.Duration{-1500 * time.Millisecond, 0, 500 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(audioLead.String(), func(t *testing.T) {
			frames, random := listSkewedFrames(audioLead), rand.New(rand.NewPCG(1, uint64(audioLead)))
			c := startWithFrames(t, frames, nodeIDs...)
			for range 25 {
				from := time.Duration(random.IntN(50)) * 100 * time.Millisecond
				to := from + time.Duration(1+random.IntN(20))*100*time.Millisecond
				first, missing, err := c.replayRange(frames, from, to)
				// The start is the last keyframe at or before from that is published before all audio of the range.
				expected := max(min(from, from-audioLead), 0).Truncate(time.Second)
				if err != nil || len(missing) > 0 || first.Kind != protocol.Keyframe || first.Timestamp != expected {
					t.Errorf("audio lead %v, from %v to %v: the error is %v, %d frames are missing, and the first is %+v; expected the keyframe at %v",
						audioLead, from, to, err, len(missing), first, expected)
				}
			}
		})
	}
}

func TestRangeFailsIfOnlyAbsentNodesHaveTheEndOfOneTrack(t *testing.T) {
	t.Parallel()
	for _, audioLead := range []time.Duration{-500 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(audioLead.String(), func(t *testing.T) {
			const to = 3 * time.Second
			frames := listSkewedFrames(audioLead)
			c := startWithFrames(t, frames, "b", "c")
			c.mergeFrames(frames[:1+slices.IndexFunc(frames, func(frame protocol.Frame) bool { return frame.Timestamp > to })], "a")
			c.hideNode("b")
			c.hideNode("c")
			_, _, err := c.replayRange(frames, 0, to)
			testenv.RequireCode(t, err, protocol.CodeUnavailable)
		})
	}
}

func TestURLThatRelease3c65ee8HasSignedGetsNoMP4File(t *testing.T) {
	c := startWithLegacyKeyframes(t, record.Manifest{})
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 3})
	c.recordEnd(3)
	match, claimed := c.getMatch("m"), cluster.MatchRecord{State: protocol.MatchLive}
	claimed.Match, claimed.Incarnation = match.Match, match.Incarnation
	request := c.startRelayWithToken(match, claimed, time.Now().Add(time.Hour))
	for name, expected := range map[string]int{"recording.mp4": http.StatusUnauthorized, "media.m3u8": http.StatusOK} {
		if response := request(name); response.Code != expected {
			t.Errorf("%s has the status %d, expected %d", name, response.Code, expected)
		}
	}
}
