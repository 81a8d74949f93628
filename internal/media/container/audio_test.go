package container

import (
	"bytes"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

const (
	adtsFrame = "\xff\xf1\x50\x80\x01\x7f\xfcdata"
	opusUnit  = "\x7f\xe0\x03\xfc\xff\xfe"
	// audioPESHeader has a timestamp of 0.
	audioPESHeader = "\x00\x00\x01\xc0\x00\x00\x80\x80\x05\x21\x00\x01\x00\x01"
)

// assembleAudio sends each pieceSize bytes of data as one PES packet.
func assembleAudio(t *testing.T, data []byte, isOpus bool, pieceSize int) (packets []Packet) {
	d := &transportDemuxer{input: stream{Options: Options{OnWarning: func(string) {}}}, audio: &audioAssembler{}}
	if isOpus {
		d.audio.opusFormat, _ = codec.NewOpusFormat(2, nil) // it is valid
	}
	d.video.handle = func(packet Packet) error {
		packets = append(packets, packet)
		return nil
	}
	var counter byte
	for piece := range slices.Chunk(data, pieceSize) {
		counter = (counter + 1) & 0x0f
		err := d.routeAudio(transportPacket{isStart: true, counter: counter, payload: append([]byte(audioPESHeader), piece...)})
		if err != nil || len(d.audio.data) > 2*protocol.MaxAudioFrameSize+pieceSize {
			t.Fatalf("the assembler holds %d bytes, error %v", len(d.audio.data), err)
		}
	}
	return packets
}

func TestAudioPacketsSpanPESPackets(t *testing.T) {
	for unit, expected := range map[string]string{adtsFrame: "data", opusUnit: "\xfc\xff\xfe"} {
		for pieceSize := 1; pieceSize < 40; pieceSize++ {
			packets := assembleAudio(t, bytes.Repeat([]byte(unit), 10)[3:], unit == opusUnit, pieceSize)
			if len(packets) != 9 || slices.ContainsFunc(packets, func(packet Packet) bool { return string(packet.Data) != expected }) {
				t.Errorf("pieces of %d bytes give %+v", pieceSize, packets)
			}
			if pieceSize >= 2*len(unit) && !slices.ContainsFunc(packets, func(packet Packet) bool { return packet.HasTimestamp }) {
				t.Errorf("pieces of %d bytes give no timestamp", pieceSize)
			}
		}
	}
}

func FuzzTransportAudio(f *testing.F) {
	f.Add([]byte(adtsFrame+adtsFrame), false, uint8(5))
	f.Add([]byte(opusUnit+opusUnit), true, uint8(100))
	f.Fuzz(func(t *testing.T, data []byte, isOpus bool, pieceSize uint8) {
		for _, packet := range assembleAudio(t, data, isOpus, 1+int(pieceSize)) {
			if !bytes.Contains(data, packet.Data) || packet.Audio.Validate() != nil {
				t.Fatalf("packet %+v is invalid", packet)
			}
		}
	})
}

func FuzzFLVAudio(f *testing.F) {
	f.Add([]byte("\xaf\x00\x12\x10"), []byte("\xaf\x01data"))
	f.Add([]byte("\x90mp4a\x12\x10"), []byte("\x95\x11mp4a\x00\x00\x00\x04data"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		d := &flvDemuxer{input: stream{Options: Options{OnWarning: func(string) {}}}, handle: func(packet Packet) error {
			return packet.Audio.Validate()
		}}
		for _, body := range [][]byte{first, second} {
			if err := d.handleAudioTag(body, 0); err != nil {
				t.Fatal(err)
			}
		}
	})
}
