package mediatest

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/at-wat/ebml-go"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// DecodeAudio returns the mono samples of consecutive packets. decoder is the name of one in ffmpeg.
func DecodeAudio(t testing.TB, decoder string, config protocol.AudioConfig, packets [][]byte) []int16 {
	t.Helper()
	type element = map[string]any
	track := element{
		"TrackNumber": uint64(1), "TrackType": uint64(2), "CodecID": "A_AAC", "CodecPrivate": []byte(config.Description),
		"Audio": element{"SamplingFrequency": float64(config.SampleRate), "Channels": uint64(config.ChannelCount)},
	}
	if config.IsOpus() {
		track["CodecID"] = "A_OPUS"
	}
	if config.Description == "" {
		track["CodecPrivate"] = append([]byte("OpusHead\x01"), byte(config.ChannelCount), 0, 0, 0x80, 0xbb, 0, 0, 0, 0, 0)
	}
	content := bytes.NewBufferString("\x1a\x45\xdf\xa3\x87\x42\x82\x84webm\x18\x53\x80\x67\xff")
	testenv.RequireNoError(t, ebml.Marshal(&element{"Tracks": element{"TrackEntry": track}}, content))
	content.WriteString("\x1f\x43\xb6\x75\xff\xe7\x81\x00")
	for index, packet := range packets {
		block := ebml.Block{TrackNumber: 1, Timecode: int16(index), Data: [][]byte{packet}}
		testenv.RequireNoError(t, ebml.Marshal(&element{"SimpleBlock": block}, content))
	}
	output := RunFFmpeg(t, content.Bytes(), "-c:a "+decoder+" -i - -af asetpts=N/SR/TB -ac 1 -f s16le -")
	samples := make([]int16, len(output)/2)
	testenv.Must(binary.Decode(output, binary.LittleEndian, samples))(t)
	return samples
}
