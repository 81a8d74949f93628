package replay

import (
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var opusConfig = protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 1}

// parseFrames takes a kind (K, P, A, or - for an absent frame) and milliseconds for each sequence, as in "K0 A20".
func parseFrames(text string) (frames []protocol.FrameHeader) {
	var cursor protocol.Cursor
	for index, field := range strings.Fields(text) {
		frame := protocol.FrameHeader{FrameID: protocol.FrameID{Epoch: 1, Sequence: uint32(index + 1)}}
		frame.Kind = map[byte]protocol.FrameKind{'P': protocol.T0, 'M': protocol.T1, 'U': protocol.T2, 'A': protocol.Audio}[field[0]]
		frame.Timestamp, _ = time.ParseDuration(field[1:] + "ms")
		frame.Reference = cursor.GetReference(frame.Kind)
		if cursor.Advance(&frame); field != "-" {
			frames = append(frames, frame)
		}
	}
	return frames
}

// formatMessages returns the messages that a request with query gets for the frames of one epoch.
func formatMessages(t *testing.T, config protocol.StreamConfig, frames, query string) string {
	values, body := testenv.Must(url.ParseQuery(query))(t), httptest.NewRecorder()
	writer := testenv.Must(newMessageWriter(body, values))(t)
	stream := epochStream{
		plan: &plan{requested: testenv.Must(parseInterval(values))(t)}, output: writer, nextSequence: 1,
		epoch: &plannedEpoch{EpochSummary: record.EpochSummary{Descriptor: &record.Descriptor{Config: config}}, limit: unbounded},
	}
	var result error
	for _, frame := range parseFrames(frames) {
		if result == nil {
			result = stream.writeFrame(&record.Record{Frame: protocol.Frame{FrameHeader: frame, Payload: []byte{1}}})
		}
	}
	testenv.RequireNoError(t, writer.output.Flush())
	var fields []string
	for {
		message, err := protocol.ReadPrefixed(body.Body, new([protocol.MaxMessageSize]byte))
		switch message := message.(type) {
		case *protocol.StreamConfig:
			fields = append(fields, "config"+message.Audio.Codec)
		case *protocol.Chunk:
			fields = append(fields, fmt.Sprint(message.Sequence))
		case *protocol.ReplayGap:
			fields = append(fields, fmt.Sprintf("gap%d-%d", message.First, message.Last))
		}
		if errors.Is(err, io.ErrUnexpectedEOF) {
			break
		}
		testenv.RequireNoError(t, err)
	}
	if errors.Is(result, errRangeComplete) {
		fields = append(fields, "complete")
	} else if result != nil {
		fields = append(fields, string(protocol.AsError(result).Code))
	}
	return strings.Join(fields, " ")
}

func TestReplayHasTheTracksThatItsClientDeclares(t *testing.T) {
	for _, test := range []struct{ frames, query, expected string }{
		{"K0 A0 A20 P33 A40", "", "config 1 4"},
		{"K0 A0 A20 P33 A40", "tracks=video,audio,future", "configopus 1 2 3 4 5"},
		{"K0 A0 - A40 P66 K99 A100", "tracks=audio", "configopus 1 2 gap3-5 6 7"},
		{"K0 A0 - A40 P66 K99 A100", "", "config 1 gap3-5 6"},
		{"K0 A0 A60 P33 P66 A80", "tracks=audio&to=50ms", "configopus 1 2 4 complete"},
		{"K0 P33 P66 A0 A40 A60 P99", "tracks=audio&to=50ms", "configopus 1 2 4 5 complete"},
		{"K0 A60 P33 P66", "to=50ms", "config 1 3 complete"},
		{"K0 A0 A1000 A2050 P100", "tracks=audio&to=50ms", "configopus 1 2 complete"},
	} {
		if actual := formatMessages(t, protocol.StreamConfig{Audio: opusConfig}, test.frames, test.query); actual != test.expected {
			t.Errorf("%s with ?%s gives %q; expected %q", test.frames, test.query, actual, test.expected)
		}
	}
}

func TestReplayOmitsT2FramesWithoutADeclaration(t *testing.T) {
	for query, expected := range map[string]string{"": "config 1 3 6", "layer_count=3": "config 1 2 3 4 5 6"} {
		if actual := formatMessages(t, protocol.StreamConfig{LayerCount: 3}, "K0 U1 M2 U3 U4 P5", query); actual != expected {
			t.Errorf("?%s gives %q; expected %q", query, actual, expected)
		}
	}
	_, err := newMessageWriter(httptest.NewRecorder(), url.Values{"layer_count": {"4"}})
	testenv.RequireErrorContains(t, err, `layer_count "4" must be 2 or 3`)
}

func TestReorderedReplayNeedsADeclaration(t *testing.T) {
	for query, expected := range map[string]string{"": "unsupported_version", "accepts_reordering=true": "config 1 2"} {
		if actual := formatMessages(t, protocol.StreamConfig{ReorderDepth: 2}, "K0 P33", query); actual != expected {
			t.Errorf("?%s gives %q; expected %q", query, actual, expected)
		}
	}
	_, err := newMessageWriter(httptest.NewRecorder(), url.Values{"accepts_reordering": {"yes"}})
	testenv.RequireErrorContains(t, err, `accepts_reordering "yes" must be true or false`)
}
