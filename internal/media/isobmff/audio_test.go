package isobmff

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	stereoAAC = "\x11\x90"
	// opusHeadPrefix has eight channels and mapping family 1. The counts of streams and the mapping follow.
	opusHeadPrefix = "OpusHead\x01\x08\x00\x00\x80\xbb\x00\x00\x00\x00\x01"
	opusMapping    = "\x00\x01\x02\x03\x04\x05\x06\x07"
)

func parseDescription(codecString string, description protocol.Bytes) (*AudioFormat, error) {
	audio := protocol.AudioConfig{Codec: codecString, SampleRate: 48_000, ChannelCount: 2, Description: description}
	return NewAudioFormat(protocol.StreamConfig{Audio: audio})
}

func TestAudioDescriptionCannotInflateSilence(t *testing.T) {
	_, err := parseDescription("mp4a.40.2", "\x17\xff\xff\xff\x90") // 16,777,215 Hz
	testenv.RequireErrorContains(t, err, "over 110 packets per second")
	_, err = parseDescription("opus", opusHeadPrefix+"\xff\x00"+opusMapping)
	testenv.RequireErrorContains(t, err, "more streams")

	testenv.Must(parseDescription("mp4a.40.2", "\x10\x3c"))(t) // 96 kHz, 7.1 and 960 samples per packet
	testenv.Must(parseDescription("opus", opusHeadPrefix+"\x08\x00"+opusMapping))(t)
}

func TestAACTrackContinuesWithAnEquivalentDescription(t *testing.T) {
	first := testenv.Must(parseDescription("mp4a.40.2", stereoAAC))(t)
	for description, expected := range map[protocol.Bytes]bool{
		stereoAAC:                  true,
		stereoAAC + "\x56\xe5\x00": true,  // without SBR, as ffmpeg writes it
		stereoAAC + "\x56\xe5\x80": false, // with SBR
		"\x11\x88":                 false, // mono
		"\x12\x10":                 false, // 44.1 kHz
	} {
		other := testenv.Must(parseDescription("mp4a.40.2", description))(t)
		if first.CanContinue(other) != expected || other.CanContinue(first) != expected {
			t.Errorf("CanContinue with description %x is not %v in both directions", description, expected)
		}
	}
	if opus := testenv.Must(parseDescription("opus", ""))(t); first.CanContinue(opus) || opus.CanContinue(first) {
		t.Error("CanContinue accepts a change between AAC and Opus")
	}
}
