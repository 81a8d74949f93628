package synthetic

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/at-wat/ebml-go"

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
	type element = map[string]any
	const head = "OpusHead\x01\x01\x00\x00\x80\xbb\x00\x00\x00\x00\x00"
	for _, kbps := range []int{MinAudioKbps, 104, MaxAudioKbps} {
		encoder := newTestEncoder(t, func(c *Config) { c.BitrateKbps, c.AudioKbps = MinBitrateKbps, kbps })
		content := bytes.NewBufferString("\x1a\x45\xdf\xa3\x87\x42\x82\x84webm\x18\x53\x80\x67\xff")
		track := element{"TrackNumber": uint64(1), "TrackType": uint64(2), "CodecID": "A_OPUS", "CodecPrivate": []byte(head)}
		testenv.RequireNoError(t, ebml.Marshal(&element{"Tracks": element{"TrackEntry": track}}, content))
		content.WriteString("\x1f\x43\xb6\x75\xff\xe7\x81\x00")
		for encoder.GetNextFrameTime() < 3*time.Second {
			if frame := encoder.Encode(0); frame.Kind == protocol.Audio {
				block := ebml.Block{TrackNumber: 1, Timecode: int16(frame.Elapsed.Milliseconds()), Data: [][]byte{frame.Payload}}
				testenv.RequireNoError(t, ebml.Marshal(&element{"SimpleBlock": block}, content))
			}
		}
		for _, decoder := range []string{"libopus", "opus"} {
			samples := mediatest.RunFFmpeg(t, content.Bytes(), "-c:a "+decoder+" -i - -ar 48000 -f s16le -")
			var peaks [30]int16 // of each 100 ms, after its first 25 ms
			for index := range len(samples) / 2 {
				if index%4800 >= 1200 {
					peaks[index/4800] = max(peaks[index/4800], int16(binary.LittleEndian.Uint16(samples[2*index:])))
				}
			}
			for index, peak := range peaks {
				if isBeep := index%10 == 0; isBeep != (peak > 4000) || !isBeep && peak > 100 {
					t.Fatalf("%d kbit/s with %s: the peaks of %d samples are %v", kbps, decoder, len(samples)/2, peaks)
				}
			}
		}
	}
}
