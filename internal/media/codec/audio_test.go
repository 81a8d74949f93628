package codec

import (
	"math"
	"testing"

	"tuvalo.example/spectator/protocol"
)

func TestAACConfigurations(t *testing.T) {
	for description, expected := range map[protocol.Bytes]struct {
		codec                    string
		sampleRate, channelCount int
		packetSeconds            float64
	}{
		"\x12\x10":         {"mp4a.40.2", 44100, 2, 1024.0 / 44100},
		"\x11\xb4":         {"mp4a.40.2", 48000, 6, 960.0 / 48000},
		"\x2b\x11\x88\x00": {"mp4a.40.5", 48000, 2, 2048.0 / 48000},
		"\xeb\x09\x88\x00": {"mp4a.40.29", 48000, 2, 2048.0 / 48000},
	} {
		format, err := ParseAACConfig([]byte(description))
		if err != nil {
			t.Fatalf("%x: %v", description, err)
		}
		config := protocol.AudioConfig{
			Codec: expected.codec, SampleRate: expected.sampleRate, ChannelCount: expected.channelCount, Description: description,
		}
		if seconds, err := format.MeasurePacket([]byte{1}); format.AudioConfig != config || err != nil ||
			math.Abs(seconds-expected.packetSeconds) > 1e-12 {
			t.Errorf("%x: the format is %+v, and a packet lasts %vs, error %v", description, format, seconds, err)
		}
	}
}

func FuzzAudioFormat(f *testing.F) {
	f.Add([]byte("\x12\x10"), []byte("data"))
	f.Add([]byte("OpusHead\x01\x02\x38\x01\x80\xbb\x00\x00\x00\x00\x00"), []byte("\xfb\x03data"))
	f.Fuzz(func(t *testing.T, description, packet []byte) {
		for _, parse := range []func([]byte) (*AudioFormat, error){ParseAACConfig, ParseOpusHead} {
			format, err := parse(description)
			if err != nil {
				continue
			}
			seconds, err := format.MeasurePacket(packet)
			if format.Validate() != nil || err == nil && (seconds < 1.0/protocol.MaxAudioFrameRate || seconds > 1) {
				t.Fatalf("format %+v has a packet of %vs", format, seconds)
			}
		}
	})
}
