//go:build knownbugs

package isobmff

import (
	"testing"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The frame is a stored one of release 1.0.0, whose inputs kept ADTS headers. Segments and files get their data from AppendSampleData.
func TestKnownBugWA268StoredADTSHeaderReachesTheSample(t *testing.T) {
	frame := protocol.Frame{Payload: []byte("\xff\xf1\x4c\x80\x01\x7f\xfcdata")}
	frame.Kind = protocol.Audio
	_, _, err := codec.ParseADTS(frame.Payload)
	testenv.RequireNoError(t, err)
	var failures []string
	if codec.HasADTSHeader(AppendSampleData(nil, codec.H264, &frame)) {
		failures = append(failures, "the sample starts with an ADTS header")
	}
	knownbug.Bug{ID: "WA268", Symptom: "ADTS header"}.ExpectFailures(t, failures)
}
