package synthetic

import (
	"bytes"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestAudioSharesTheSequencesAndLeavesTheVideoUnchanged(t *testing.T) {
	for kbps := MinAudioKbps; kbps <= MaxAudioKbps; kbps += 9 {
		encoder := newTestEncoder(t, func(c *Config) { c.BitrateKbps, c.AudioKbps = MinBitrateKbps, kbps })
		silent := newTestEncoder(t, func(c *Config) { c.BitrateKbps = MinBitrateKbps })
		config := encoder.StreamConfig()
		testenv.RequireNoError(t, config.Validate())
		var cursor protocol.Cursor
		var previous Frame
		var audioSize int
		for encoder.GetNextFrameTime() < 2*time.Second {
			elapsed := encoder.GetNextFrameTime()
			frame := encoder.Encode(time.Hour)
			tag, err := ParseTag(frame.Payload)
			if err != nil || tag != frame.Tag || frame.Elapsed != elapsed || elapsed < previous.Elapsed ||
				frame.Sequence != previous.Sequence+1 || !cursor.Precedes(&tag.FrameHeader) || !cursor.CanDecode(&tag.FrameHeader) {
				t.Fatalf("%d kbit/s: frame %+v has the tag %+v, error %v, and follows %+v", kbps, frame.Tag, tag, err, previous.Tag)
			}
			cursor.Advance(&tag.FrameHeader)
			if previous = frame; frame.Kind == protocol.Audio {
				audioSize += len(frame.Payload)
			} else if expected := silent.Encode(time.Hour); frame.Kind != expected.Kind || frame.Elapsed != expected.Elapsed {
				t.Fatalf("%d kbit/s: picture %+v; expected %+v", kbps, frame.Tag, expected.Tag)
			}
		}
		if previous.Sequence != 160 || audioSize != kbps*20/8*100 {
			t.Errorf("%d kbit/s: 2s have %d frames and %d bytes of audio", kbps, previous.Sequence, audioSize)
		}
	}
}

func TestAudioDecodesToABeepEachSecond(t *testing.T) {
	for _, kbps := range []int{MinAudioKbps, 104, MaxAudioKbps} {
		encoder := newTestEncoder(t, func(c *Config) { c.BitrateKbps, c.AudioKbps = MinBitrateKbps, kbps })
		var packets [][]byte
		for encoder.GetNextFrameTime() < 3*time.Second {
			if frame := encoder.Encode(0); frame.Kind == protocol.Audio {
				packets = append(packets, bytes.Clone(frame.Payload))
			}
		}
		for _, decoder := range []string{"libopus", "opus"} {
			samples := mediatest.DecodeAudio(t, decoder, encoder.StreamConfig().Audio, packets)
			var peaks [30]int16 // of each 100 ms, after its first 25 ms
			for index, sample := range samples {
				if index%4800 >= 1200 {
					peaks[index/4800] = max(peaks[index/4800], sample)
				}
			}
			for index, peak := range peaks {
				if isBeep := index%10 == 0; isBeep != (peak > 4000) || !isBeep && peak > 100 {
					t.Fatalf("%d kbit/s with %s: the peaks of %d samples are %v", kbps, decoder, len(samples), peaks)
				}
			}
		}
	}
}
